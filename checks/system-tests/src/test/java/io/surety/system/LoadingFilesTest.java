package io.surety.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.surety.bench.Site;
import io.surety.cli.local.ProcessCluster;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.RandomAccessFile;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/loading-files.md, on real processes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoadingFilesTest {
    private static final String MANIFEST = """
            streams:
              s:
                columns: {ts: TIMESTAMP, meter: VARCHAR, load: "DECIMAL(9,3)"}
                time: ts
                key: [meter]
                lateness: 5s
                clock: manual
            tasks:
              hourly:
                sql: SELECT SUM(load) AS total FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' HOUR) GROUP BY window_end
                contract: {ceiling: 6s}
                retain: 1d
            """;
    private static final String TWO_KEYS = """
            streams:
              s: {columns: {ts: TIMESTAMP, meter: VARCHAR, load: BIGINT}, time: ts, key: [meter, load], lateness: 5s, clock: manual}
            tasks:
              counts:
                sql: SELECT meter, load, COUNT(*) AS n FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, meter, load
                contract: {ceiling: 6s}
            """;
    private static final String JOINED = """
            streams:
              s: {columns: {ts: TIMESTAMP, meter: VARCHAR, load: BIGINT}, time: ts, key: [meter], lateness: 5s, clock: manual}
            tables:
              owners: {columns: {since: TIMESTAMP, meter: VARCHAR, owner: VARCHAR, rate: BIGINT}, time: since, key: [meter], lateness: 5s, clock: manual}
            tasks:
              bills:
                sql: |
                  SELECT owner, SUM(load) AS used, SUM(load * rate) AS owed
                  FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' MINUTE) AS r
                  JOIN owners FOR SYSTEM_TIME AS OF r.ts AS o ON r.meter = o.meter GROUP BY window_end, owner
                contract: {ceiling: 6s}
            """;
    private static final String LOAD = "ingest s a.csv b.csv --replay --from-name {meter}.csv";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @Test
    void aFileForEachMeterGivesEveryResultAndMayBeLoadedAgain() throws IOException, InterruptedException {
        Files.writeString(dir.resolve("a.csv"), "ts;load\n1800005400;1,5\n1800003600;1\n1800001800;1\n1800000000;1\n");
        Files.writeString(dir.resolve("b.csv"), "ts,load\n1800000010,10\n1800000,7\n1800003610,20\n");
        try (Site site = RealCluster.start(dir)) {
            loadNewStream(site);
            assertThat(run(site, LOAD)).startsWith("0 saved, 6 duplicate, 1 refused");

            site.api().delete("/v1/tasks/hourly");
            site.api().delete("/v1/streams/s");
            loadNewStream(site);
        }
    }

    @Test
    void resultsTakeAKeyAsHttpDoesAndAFailedWriteIsAnError() throws IOException, InterruptedException {
        Files.writeString(
                dir.resolve("a.csv"), "ts,meter,load\n1800000000,a,1\n1800000000,a,2\n1800000000,\"b,c\",3\n");
        try (Site site = RealCluster.start(dir)) {
            site.api().apply(TWO_KEYS, false);
            run(site, "ingest s a.csv --replay");
            String results = "results counts --from 1800000001 --limit 1 --format csv --key ";
            assertThat(run(site, results + "a,2").lines().skip(1)).containsExactly("1800000001,a,2,1,exact,0,1,,");
            assertThat(run(site, results + "b%2Cc").lines().skip(1))
                    .containsExactly("1800000001,\"b,c\",3,1,exact,0,1,,");

            Process readerGone = command(site, results + "a").start();
            readerGone.getInputStream().close();
            assertThat(readerGone.waitFor()).isZero();
            File full = new File("/dev/full");
            assumeThat(full).exists();
            for (String words : List.of(results + "a", "status --json")) {
                Process process = command(site, words).redirectOutput(full).start();
                assertThat(process.errorReader().readAllAsString()).contains("cannot write");
                assertThat(process.waitFor()).isOne();
            }
        }
    }

    @Test
    void aTablesFileIsStampedWithItsClockAndJoinedAsOfEachReading() throws IOException, InterruptedException {
        Files.writeString(dir.resolve("owners.csv"), "meter,owner,rate\na,ann,2\nb,,3\nc,cy,\n");
        Files.writeString(
                dir.resolve("later.ndjson"), "{\"meter\":\"a\",\"owner\":\"al\",\"rate\":5}\n{\"meter\":\"c\"}\n");
        Files.writeString(
                dir.resolve("a.csv"),
                "ts,meter,load\n1800000000,a,1\n1800000000,b,2\n1800000000,c,4\n1800000001,a,8\n1800000001,c,16\n");
        try (Site site = RealCluster.start(dir)) {
            site.api().apply(JOINED, false);
            site.api().advanceClock("owners", 1_800_000_000_000L);
            run(site, "ingest owners owners.csv");
            site.api().advanceClock("owners", 1_800_000_001_000L);
            run(site, "ingest owners later.ndjson");
            site.api().advanceClock("owners", 1_900_000_000_000L);
            run(site, "ingest s a.csv --replay");
            assertThat(run(site, "results bills --from 1800000060 --limit 1 --format csv")
                            .lines()
                            .skip(1))
                    .containsExactlyInAnyOrder(
                            "1800000060,ann,1,2,exact,0,1,,",
                            "1800000060,,2,6,exact,0,1,,",
                            "1800000060,cy,4,,exact,0,1,,",
                            "1800000060,al,8,40,exact,0,1,,");
        }
    }

    @Test
    void aCorrectionThatIsLoadedAfterALargeExportHolds() throws IOException, InterruptedException {
        List<String> export = new ArrayList<>(List.of("meter,owner,rate,notes"));
        IntStream.range(0, 2_000).forEach(meter -> export.add("m" + meter + ",old,1," + "n".repeat(10_000)));
        Files.write(dir.resolve("export.csv"), export);
        Files.writeString(dir.resolve("correction.csv"), "meter,owner,rate\nm1,new,1\n");
        try (Site site = RealCluster.start(dir)) {
            site.api().apply(JOINED.replace("manual", "wall").replace("MINUTE", "SECOND"), false);
            assertThat(run(site, "ingest owners export.csv --set since=now")).contains(" 0 refused");
            run(site, "ingest owners correction.csv");
            long second = System.currentTimeMillis() / 1_000 + 9;
            Files.writeString(dir.resolve("a.csv"), "ts,meter,load\n" + second + ",m1,1\n");
            run(site, "ingest s a.csv");
            assertThat(run(site, "results bills --limit 1 --format csv --from " + (second + 1))
                            .lines()
                            .skip(1))
                    .containsExactly((second + 1) + ",new,1,1,exact,0,1,,");
        }
    }

    @Test
    void aPipesRowsFollowAManualClock() throws IOException, InterruptedException {
        try (Site site = RealCluster.start(dir)) {
            site.api().apply(JOINED, false);
            site.api().advanceClock("owners", 1_800_000_000_000L);
            Process load = command(site, "ingest owners --set since=now")
                    .redirectErrorStream(true)
                    .start();
            try (Writer pipe = load.outputWriter()) {
                pipe.write("meter,owner,rate,notes\na,ann,2,\n");
                // More than a pipe and its buffers hold, so the first row has then been read.
                pipe.write("b,bo,2," + "n".repeat(900_000) + "\n");
                pipe.flush();
                site.localCluster().orElseThrow().kill(0);
                site.api().advanceClock("owners", 1_800_000_004_000L);
                pipe.write("a,al,2,\n");
            }
            assertThat(load.inputReader().readAllAsString()).contains(" 0 refused");
            site.api().advanceClock("owners", 1_900_000_000_000L);
            Files.writeString(dir.resolve("a.csv"), "ts,meter,load\n1800000003,a,1\n1800000005,a,8\n");
            run(site, "ingest s a.csv --replay");
            assertThat(run(site, "results bills --from 1800000060 --limit 1 --format csv"))
                    .contains("1800000060,al,8,16,");
        }
    }

    /** A pipe would give the key's second row a later time, and save it. */
    @Test
    void aFileOnStandardInputHasOneTime() throws IOException, InterruptedException {
        Path file = Files.writeString(dir.resolve("owners.csv"), "meter,owner,rate\n" + "a,ann,2\n".repeat(5_000));
        try (Site site = RealCluster.start(dir)) {
            site.api().apply(JOINED.replace("manual", "wall"), false);
            Process load =
                    command(site, "ingest owners").redirectInput(file.toFile()).start();
            assertThat(load.inputReader().readAllAsString())
                    .containsPattern("^(1 saved, 4,999|0 saved, 5,000) duplicate, 0 refused");
        }
    }

    @Test
    void aDamagedGzipFileOnStandardInputSavesNoWrongValue() throws IOException, InterruptedException {
        File file = dir.resolve("a.csv.gz").toFile();
        GzipParameters stored = new GzipParameters();
        stored.setCompressionLevel(Deflater.NO_COMPRESSION);
        try (Writer out = new OutputStreamWriter(
                new GzipCompressorOutputStream(new BufferedOutputStream(new FileOutputStream(file)), stored), UTF_8)) {
            out.write("ts,meter,load,notes\n");
            for (int meter = 0; meter < 70_000; meter++) {
                out.write("1800000000,m" + meter + ",1," + "n".repeat(1000) + "\n");
            }
        }
        try (Site site = RealCluster.start(dir);
                RandomAccessFile bytes = new RandomAccessFile(file, "rw")) {
            site.api().apply(MANIFEST, false);
            site.api().advanceClock("s", 1_800_000_000_000L);
            ProcessBuilder load = command(site, "ingest s").redirectInput(file).redirectErrorStream(true);
            byte[] start = new byte[100];
            bytes.readFully(start);
            int firstLoad = new String(start, ISO_8859_1).indexOf("1,n");

            bytes.seek(firstLoad);
            bytes.write('9');
            assertThat(load.start().waitFor()).isOne();
            bytes.seek(firstLoad);
            bytes.write('1');
            assertThat(load.start().inputReader().readAllAsString()).contains(" 0 refused");
            site.api().advanceClock("s", 1_800_003_610_000L);
            assertThat(run(site, "results hourly --from 1800003600 --limit 1 --format csv")
                            .lines())
                    .endsWith("1800003600,70000.000,exact,0,1,,");
        }
    }

    /** Home 2 has no reading in the second quarter, but its 600 W hold for four minutes of it. */
    @Test
    void theEnergyExampleGivesKilowattHoursThroughANodesLoss() throws IOException, InterruptedException {
        Files.writeString(dir.resolve("a.csv"), """
                ts,home,plug,load
                1800000000,1,1,1000
                1800000007.25,1,1,1000
                1800000300,1,1,1000
                1800000600,1,1,1000
                1800000840,2,1,600
                1800000870,1,1,2000
                """);
        Files.writeString(dir.resolve("b.csv"), "ts,home,plug,load\n1800001050,1,1,0\n1800001700,1,2,360\n");
        try (Site site = RealCluster.start(dir)) {
            site.api().apply("""
                    streams:
                      readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: "DECIMAL(9,3)"}, time: ts, key: [home, plug], lateness: 5s, clock: manual}
                    """ + Files.readString(Path.of("../../examples/energy.yaml")), false);
            run(site, "ingest readings a.csv --replay --keep-open");
            site.localCluster().orElseThrow().kill(2);
            run(site, "ingest readings b.csv --replay");
            assertThat(run(site, "results home_kwh --from 1800000900 --limit 2 --format csv")
                            .lines()
                            .skip(1))
                    .containsExactlyInAnyOrder(
                            "1800000900,1,0.258333,exact,0,1,,",
                            "1800000900,2,0.010000,exact,0,1,,",
                            "1800001800,1,0.093333,exact,0,1,,",
                            "1800001800,2,0.040000,exact,0,1,,");
        }
    }

    /** A row that was resent during an election may be reported as a duplicate, so the results show what counted. */
    private void loadNewStream(Site site) throws IOException, InterruptedException {
        site.api().apply(MANIFEST, false);
        String report = run(site, LOAD);
        assertThat(report)
                .matches(
                        text -> IntStream.rangeClosed(0, 6)
                                .anyMatch(saved -> text.startsWith(saved + " saved, " + (6 - saved) + " duplicate")),
                        "six rows are saved or duplicates")
                .contains(", 1 refused", "1 late, first at b.csv line 3: ts: 1970-01-21", "time_unit is s");
        assertThat(run(site, "results hourly --from 1800003600 --until 1800007200 --format csv")
                        .lines())
                .endsWith("1800003600,12.000,exact,0,1,,", "1800007200,22.500,exact,0,1,,");
    }

    private String run(Site site, String arguments) throws IOException {
        return new String(
                command(site, arguments)
                        .redirectErrorStream(true)
                        .start()
                        .getInputStream()
                        .readAllBytes(),
                UTF_8);
    }

    private ProcessBuilder command(Site site, String arguments) throws IOException {
        List<String> command = new ArrayList<>(ProcessCluster.suretyCommand());
        command.addAll(
                List.of((arguments + " --url " + String.join(",", site.api().urls())).split(" ", -1)));
        ProcessBuilder builder = new ProcessBuilder(command).directory(dir.toFile());
        builder.environment().put("XDG_STATE_HOME", dir.resolve("state").toString());
        return builder;
    }
}
