package io.surety.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Rank;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import io.surety.text.Chunk;
import io.surety.text.Gzip;
import io.surety.text.Text;
import io.surety.text.TextOptions;
import io.surety.text.TextReader.Format;
import io.surety.text.TextSeries;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    private boolean wall = true;
    private long mostAheadMs;

    private TableStamp stamp(long leadMs) {
        return new TableStamp(
                new TableClock() {
                    @Override
                    public long nowMs() {
                        return clockMs.get();
                    }

                    @Override
                    public void awaitPassing(long timeMs) {
                        if (wall) {
                            clockMs.accumulateAndGet(timeMs + 1, Math::max);
                        }
                    }
                },
                leadMs);
    }

    private static ReadingBatch undated(long... homes) {
        ReadingBatch rows = new ReadingBatch(HOMES, homes.length);
        for (long home : homes) {
            int row = rows.addRow();
            rows.longs(0)[row] = Chunk.UNDATED;
            rows.longs(1)[row] = home;
        }
        return rows;
    }

    private static long[] piped(TableStamp stamp, long... homes) throws InterruptedException {
        ReadingBatch rows = undated(homes);
        stamp.datePipedRows(rows);
        return Arrays.copyOf(rows.longs(0), homes.length);
    }

    private static long[] filed(TableStamp stamp, long... homes) throws InterruptedException {
        ReadingBatch rows = undated(homes);
        stamp.dateFileRows(rows);
        return Arrays.copyOf(rows.longs(0), homes.length);
    }

    /** A row's own time may be a plan, even if it is the same. */
    @Test
    void onlyRowsThatALoadDatesAheadRankByWhenItBegan() throws InterruptedException {
        clockMs.set(2000);
        TableStamp stamp = stamp(30_000);
        for (int chunk = 0; chunk < 2; chunk++) {
            ReadingBatch rows = undated(1, 2);
            rows.longs(0)[0] = 32_000;
            stamp.dateFileRows(rows);
            assertThat(rows.longs(0)).containsExactly(32_000, 32_000);
            assertThat(rows.rankOf(0)).isNull();
            assertThat(rows.rankOf(1)).isEqualTo(Rank.ofLoad(2000));
            clockMs.addAndGet(1000);
        }
        ReadingBatch small = undated(1);
        stamp(0).dateFileRows(small);
        assertThat(small.hasRanks()).isFalse();
    }

    @Test
    void aFileWithTimesOfItsOwnDoesNotWait() throws InterruptedException {
        ReadingBatch rows = undated(1);
        rows.longs(0)[0] = 7;
        try (TableStamp stamp = stamp(30_000)) {
            stamp.dateFileRows(rows);
        }
        assertThat(rows.longs(0)[0]).isEqualTo(7);
        assertThat(clockMs).hasValue(0);
    }

    @Test
    void aGzippedFileGetsAsLongAsItsText() throws IOException {
        Path plain = Files.writeString(directory.resolve("homes.csv"), "17,north\n".repeat(1_000_000));
        Path gzipped = directory.resolve("homes.csv.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(gzipped))) {
            Files.copy(plain, out);
        }
        try (Inputs inputs = new Inputs(directory, PipeTest.NEVER)) {
            assertThat(TableStamp.leadMs(List.of(new Source(gzipped.toString())), inputs, HOMES))
                    .isEqualTo(TableStamp.leadMs(List.of(new Source(plain.toString())), inputs, HOMES))
                    .isEqualTo(2000);
        }
    }

    @Test
    void aLoadDoesNotEndBeforeItsRowsTakeEffect() throws InterruptedException {
        try (TableStamp stamp = stamp(50)) {
            assertThat(filed(stamp, 1)).containsExactly(50);
        }
        assertThat(clockMs).hasValueGreaterThan(50);
    }

    @Test
    void aPipesRowsAreDatedWhenTheyComeAndThoseThatComeTogetherAlike() throws Exception {
        assertThat(pipedTimes(0, "home,feeder\n1,a\n2,a\n", "1,b\n3,", "b\n4,b\n"))
                .containsExactly(1000L, 1000L, 2000L, 3000L, 3000L);
    }

    /** Only the pipe's end shows that the line is whole, so it is sent after the others. */
    @Test
    void soIsALastLineWithNoEnd() throws Exception {
        assertThat(pipedTimes(0, "home,feeder\n1,a\n2,a\n", "1,b\n3,", "b\n4,b"))
                .containsExactly(1000L, 1000L, 2000L, 3000L, 3001L);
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
        assertThat(pipedTimes(setToNow, 0, "home,feeder\n1,a\n2,a\n", "1,b\n3,", "b\n4,b\n"))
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
    void aGzippedPipesFirstRowsAreDatedWhenTheyCome() throws Exception {
        byte[] first = PipeTest.members("home,feeder\n1,a\n");
        assertThat(pipedTimes(TextOptions.DEFAULTS, 0, List.of(first, PipeTest.members("1,b\n"))))
                .containsExactly(1000L, 2000L);
    }

    @Test
    void aPipeGetsNoLead() throws Exception {
        assertThat(pipedTimes(1500, "home,feeder\n1,a\n", "1,b\n")).containsExactly(1000L, 2000L);
    }

    @Test
    void aKeyThatChangesFasterThanTheClockKeepsItsOrderAndIsNeverFarAhead() throws Exception {
        assertThat(pipedTimes(0, "home,feeder\n" + "17,north\n".repeat(50_000)))
                .hasSize(50_000)
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(mostAheadMs).isLessThan(1000);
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
        CompletableFuture<Boolean> sent = new CompletableFuture<Boolean>().orTimeout(1, TimeUnit.MINUTES);
        for (byte[] piece : pieces) {
            long writtenMs = (writes.size() + 1) * 1000L;
            writes.add(new ProxyInputStream(new ByteArrayInputStream(piece)) {
                @Override
                protected void beforeRead(int bytes) {
                    // Gzip is read by a thread of its own.
                    if (writtenMs > 1000 && Gzip.beginsWith(piece[0], piece[1])) {
                        sent.join();
                    }
                    clockMs.accumulateAndGet(writtenMs, Math::max);
                }
            });
        }
        List<Long> times = new ArrayList<>();
        Load load = new Load() {
            @Override
            public void add(int file, Chunk chunk) {
                mostAheadMs = Math.max(mostAheadMs, chunk.readings().latestMs() - clockMs.getAndIncrement());
                sent.complete(true);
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
        try (Inputs inputs = new Inputs(directory, PipeTest.NEVER)) {
            inputs.read(0, new Source("-"), series, stamp(leadMs), load);
        } finally {
            System.setIn(before);
        }
        return times;
    }

    @Test
    void aBusyPipesRowIsDatedAfterAnotherSendersEarlierChange() throws InterruptedException {
        try (TableStamp pipe = stamp(0)) {
            assertThat(piped(pipe, 1)).containsExactly(0);
            clockMs.set(1000);
            long othersMs = filed(stamp(0), 1)[0];
            clockMs.set(2000);
            assertThat(piped(pipe, 1)[0]).isGreaterThan(othersMs);
        }
    }

    @Test
    void filesHaveOneTimeHoweverLongTheyTake() throws InterruptedException {
        try (TableStamp stamp = stamp(0)) {
            assertThat(filed(stamp, 1, 1)).containsOnly(0);
            clockMs.set(25_000);
            assertThat(piped(stamp, 1)).containsExactly(25_000);
            assertThat(filed(stamp, 2)).containsExactly(0);
        }
    }

    @Test
    void aPipeAfterAFileIsNotUndoneByItsLead() throws InterruptedException {
        try (TableStamp stamp = stamp(1500)) {
            assertThat(filed(stamp, 1)).containsExactly(1500);
            assertThat(piped(stamp, 1)).containsExactly(1501);
        }
    }

    @Test
    void onlyAKeyThatHasHadAManualClocksTimeGetsALaterOne() throws InterruptedException {
        wall = false;
        try (TableStamp stamp = stamp(0)) {
            assertThat(piped(stamp, 1, 2, 1)).containsExactly(0, 0, 1);
            assertThat(piped(stamp, 1, 3)).containsExactly(2, 0);
            clockMs.set(2);
            assertThat(piped(stamp, 1, 2)).containsExactly(3, 2);
        }
    }
}
