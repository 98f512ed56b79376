package io.surety.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Manifest;
import io.surety.server.text.Chunk;
import io.surety.server.text.Text;
import io.surety.server.text.TextOptions;
import io.surety.server.text.TextReader.Format;
import io.surety.server.text.TextSeries;
import io.surety.sql.ManifestCompiler;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class TableStampTest {
    private static final StreamSchema HOMES = ManifestCompiler.compile(
                    "tables: {homes: {columns: {since: TIMESTAMP, home: BIGINT, feeder: VARCHAR}, time: since, key: [home], lateness: 5s}}",
                    new Manifest(List.of(), List.of()))
            .streams()
            .getFirst()
            .schema();

    private final AtomicLong clockMs = new AtomicLong();

    @TempDir
    Path directory;

    /** Or the loads that were left as if killed would wait when the JVM ends. */
    @AfterEach
    void letAllTimesPass() {
        clockMs.set(1_000_000);
    }

    @Test
    void aKilledLoadUndoesNoLaterOne() {
        assertThat(killedLoad("here", 30_000)).isEqualTo(30_000);
        clockMs.set(2000);
        assertThat(killedLoad("here", 0)).isEqualTo(30_001);
        assertThat(killedLoad("here", 5000)).isEqualTo(30_002);
        clockMs.set(40_000);
        assertThat(killedLoad("here", 0)).isEqualTo(40_000);
    }

    @Test
    @ExpectedToFail(
            value = "the table cannot tell a stamp from a change that is planned",
            withExceptions = AssertionError.class)
    void norOneOnAnotherMachine() {
        assertThat(killedLoad("here", 30_000)).isLessThan(killedLoad("there", 0));
    }

    @Test
    void aLoadNeedsNoPlaceForItsNotes() throws IOException {
        Files.createFile(directory.resolve("file"));
        assertThat(killedLoad("file/here", 30_000)).isEqualTo(30_000);
    }

    @Test
    @Timeout(60)
    void aFileWithTimesOfItsOwnNeitherWaitsNorPutsOthersOff() {
        stamp("here", 30_000).close();
        assertThat(killedLoad("here", 0)).isZero();
    }

    private long killedLoad(String machine, long leadMs) {
        return stamp(machine, leadMs).timeMs(false);
    }

    private TableStamp stamp(String machine, long leadMs) {
        return new TableStamp(clockMs::get, leadMs, 5000, new StampNotes(directory.resolve(machine)));
    }

    @Test
    void aGzippedFileGetsAsLongAsItsText() throws IOException {
        Path plain = Files.writeString(directory.resolve("homes.csv"), "17,north\n".repeat(500_000));
        Path gzipped = directory.resolve("homes.csv.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(gzipped))) {
            Files.copy(plain, out);
        }
        assertThat(TableStamp.loadMs(List.of(new Source(gzipped.toString())), new Inputs(Duration.ZERO)))
                .isEqualTo(TableStamp.loadMs(List.of(new Source(plain.toString())), new Inputs(Duration.ZERO)))
                .isEqualTo(4000);
    }

    @Test
    void aLoadDoesNotEndBeforeItsRowsTakeEffect() {
        try (TableStamp stamp = new TableStamp(() -> clockMs.getAndAdd(10), 50, 5000, null)) {
            assertThat(stamp.timeMs(false)).isEqualTo(50);
        }
        assertThat(clockMs).hasValueGreaterThan(50);
    }

    @Test
    void aPipesRowsAreDatedWhenTheyComeAndThoseThatComeTogetherAlike() throws Exception {
        assertThat(pipedTimes(0, "home,feeder\n1,a\n2,a\n", "1,b\n3,", "b\n4,b"))
                .containsExactly(1000L, 1000L, 2000L, 3000L, 3000L);
    }

    @Test
    void soAreThoseWhoseTimeIsNow() throws Exception {
        TextOptions setToNow = new TextOptions(
                UTF_8,
                List.of(),
                null,
                0,
                TextOptions.DecimalMark.UNSTATED,
                null,
                null,
                null,
                Map.of("since", "now"),
                false,
                true);
        assertThat(pipedTimes(setToNow, 0, "home,feeder\n1,a\n2,a\n", "1,b\n3,", "b\n4,b"))
                .containsExactly(1000L, 1000L, 2000L, 3000L, 3000L);
        clockMs.set(0);
        assertThat(pipedTimes(0, "since,home,feeder\nnow,1,a\nnow,2,", "b\n7,3,b\n"))
                .containsExactly(1000L, 2000L, 7000L);
    }

    @Test
    void suchARowMayHaveTextOverTwoLines() throws Exception {
        assertThat(pipedTimes(0, "since,home,feeder\nnow,1,\"north\n", "side\"\n"))
                .containsExactly(2000L);
    }

    @Test
    @ExpectedToFail(value = "reading ahead for the checksum hides the pause", withExceptions = AssertionError.class)
    void aGzippedPipesFirstRowsAreDatedWhenTheyCome() throws Exception {
        List<byte[]> members = new ArrayList<>();
        for (String piece : List.of("home,feeder\n1,a\n", "1,b\n")) {
            ByteArrayOutputStream member = new ByteArrayOutputStream();
            try (OutputStream out = new GZIPOutputStream(member)) {
                out.write(piece.getBytes(UTF_8));
            }
            members.add(member.toByteArray());
        }
        assertThat(pipedTimes(TextOptions.DEFAULTS, 0, members)).containsExactly(1000L, 2000L);
    }

    @Test
    void aPipeWithNoPauseHasOneTime() throws Exception {
        assertThat(pipedTimes(0, "home,feeder\n" + "17,north\n".repeat(50_000)))
                .hasSize(50_000)
                .containsOnly(1000L);
        assertThat(clockMs).hasValueGreaterThan(1000);
    }

    @Test
    void aPauseDoesNotTakeBackALead() throws Exception {
        assertThat(pipedTimes(1500, "home,feeder\n1,a\n", "1,b\n")).containsExactly(1500L, 2000L);
    }

    private List<Long> pipedTimes(long leadMs, String... pieces) throws IOException, InterruptedException {
        return pipedTimes(TextOptions.DEFAULTS, leadMs, pieces);
    }

    private List<Long> pipedTimes(TextOptions options, long leadMs, String... pieces)
            throws IOException, InterruptedException {
        return pipedTimes(
                options,
                leadMs,
                Arrays.stream(pieces).map(piece -> piece.getBytes(UTF_8)).toList());
    }

    /** Each piece comes after a pause, at the next whole second. Taking rows takes a millisecond. */
    private List<Long> pipedTimes(TextOptions options, long leadMs, List<byte[]> pieces)
            throws IOException, InterruptedException {
        List<InputStream> writes = new ArrayList<>();
        for (byte[] piece : pieces) {
            long writtenMs = (writes.size() + 1) * 1000L;
            writes.add(new ProxyInputStream(new ByteArrayInputStream(piece)) {
                @Override
                protected void beforeRead(int bytes) {
                    clockMs.accumulateAndGet(writtenMs, Math::max);
                }
            });
        }
        List<Long> times = new ArrayList<>();
        Load load = new Load() {
            @Override
            public void add(int file, Chunk chunk) {
                clockMs.incrementAndGet();
                Arrays.stream(chunk.readings().longs(0), 0, chunk.readings().size())
                        .forEach(times::add);
            }

            @Override
            public void close() {}
        };
        Text text = new Text(Format.CSV, InputStream::nullInputStream, 0, options, true);
        TextSeries series = new TextSeries(HOMES, List.of(text), OptionalLong::empty);
        InputStream before = System.in;
        System.setIn(new SequenceInputStream(Collections.enumeration(writes)));
        try (Inputs inputs = new Inputs(Duration.ofMinutes(1))) {
            inputs.read(0, new Source("-"), series, stamp("here", leadMs), load);
        } finally {
            System.setIn(before);
        }
        return times;
    }

    @Test
    @ExpectedToFail(
            value = "a pipe with no pause may be a file, which has one time",
            withExceptions = AssertionError.class)
    void aBusyPipesRowIsDatedAfterAnotherSendersEarlierChange() {
        try (TableStamp pipe = stamp("here", 0)) {
            assertThat(pipe.timeMs(true)).isZero();
            clockMs.set(1000);
            long othersMs = killedLoad("there", 0);
            clockMs.set(2000);
            assertThat(pipe.timeMs(true)).isGreaterThan(othersMs);
        }
    }

    @Test
    void onlyAPipesRowsGetANewTimeAndOnlyBeforeTheyWouldBeLate() {
        try (TableStamp stamp = new TableStamp(clockMs::get, 0, 5000, null)) {
            clockMs.set(2000);
            assertThat(stamp.timeMs(true)).isZero();
            clockMs.set(25_000);
            assertThat(stamp.timeMs(false)).isZero();
            assertThat(stamp.timeMs(true)).isEqualTo(25_000);
        }
    }
}
