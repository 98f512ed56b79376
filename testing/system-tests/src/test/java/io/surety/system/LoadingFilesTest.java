package io.surety.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.bench.Site;
import io.surety.cli.local.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

    /** A row that was resent during an election may be reported as a duplicate, so the results show what counted. */
    private void loadNewStream(Site site) throws IOException, InterruptedException {
        site.api().apply(MANIFEST, false);
        assertThat(run(site, LOAD))
                .contains(", 1 refused", "1 late, first at b.csv line 3: ts: 1970-01-21", "time_unit is s");
        assertThat(run(site, "results hourly --from 1800003600 --until 1800007200 --format csv")
                        .lines())
                .endsWith("1800003600,12.000,exact,0,1", "1800007200,22.500,exact,0,1");
    }

    private String run(Site site, String arguments) throws IOException {
        List<String> command = new ArrayList<>(ProcessCluster.suretyCommand());
        command.addAll(List.of((arguments + " --url " + site.api().urls().getFirst()).split(" ", -1)));
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(dir.toFile()).redirectErrorStream(true);
        builder.environment().put("XDG_STATE_HOME", dir.resolve("state").toString());
        return new String(builder.start().getInputStream().readAllBytes(), UTF_8);
    }
}
