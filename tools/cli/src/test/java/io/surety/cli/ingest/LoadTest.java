package io.surety.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClockMove;
import io.surety.api.ClockState;
import io.surety.control.catalog.ManualClock;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.text.Chunk;
import io.surety.text.Text;
import io.surety.text.TextOptions;
import io.surety.text.TextReader;
import io.surety.text.TextSeries;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoadTest {
    static final StreamSchema SCHEMA = schema(10_000);
    static final TextOptions OPTIONS = new TextOptions(
            UTF_8, List.of(), null, 0, TextOptions.DecimalMark.UNSTATED, null, null, null, Map.of(), false, true);
    private static final String HEADER = "ts,id,load\n";
    private static final long START = 1_700_000_000;
    private static final long WALL = 1_800_000_000;

    private record Reading(long timeMs, String id, long load) {}

    /** Remembers nothing of a closed second. */
    private static final class ManualStream implements Destination {
        final List<Reading> saved = new ArrayList<>();
        final Set<String> identities = new HashSet<>();

        ManualClock clock = ManualClock.UNSTARTED;

        /** The reply to every send, which fails at a flush. */
        @Nullable
        CompletableFuture<Verdicts> stalled;

        StreamSchema schema = SCHEMA;
        long windowSeconds = 1;
        long shortWindowSeconds = 1;
        boolean sendsTwice;
        long startMs;
        long closedMs;
        Runnable onFlush = () -> {};
        Runnable beforeSend = () -> {};
        Runnable beforeMove = () -> {};
        long mostAheadMs;
        long mostOpenMs;
        long latenessMs = SCHEMA.latenessMs();
        int repliesLeft = Integer.MAX_VALUE;
        int movesLeft = Integer.MAX_VALUE;
        int movesBeforeALostOne = Integer.MAX_VALUE;

        @Override
        public CompletableFuture<Verdicts> send(ReadingBatch batch) {
            if (sendsTwice) {
                sendsTwice = false;
                var _ = send(batch);
            }
            beforeSend.run();
            if (stalled != null) {
                return stalled;
            }
            Verdicts.Builder verdicts = new Verdicts.Builder();
            long nowMs = clock.nowMs();
            for (int row = 0; row < batch.size(); row++) {
                long timeMs = batch.longs(0)[row];
                mostAheadMs = Math.max(mostAheadMs, timeMs - nowMs);
                mostOpenMs = Math.max(mostOpenMs, timeMs - Math.max(startMs, closed() * 1000));
                if (StreamSchema.slideOf(timeMs) <= closed()) {
                    verdicts.add(
                            row,
                            Verdict.LATE,
                            timeMs < startMs ? "before the start" : "closed, " + Verdicts.MAY_HAVE_COUNTED);
                } else if (timeMs > nowMs + schema.aheadMs()) {
                    verdicts.add(row, Verdict.FUTURE, "ahead");
                } else if (identities.add(timeMs + " " + batch.strings(1)[row])) {
                    saved.add(new Reading(timeMs, batch.strings(1)[row], batch.longs(2)[row]));
                } else if (saved.contains(new Reading(timeMs, batch.strings(1)[row], batch.longs(2)[row]))) {
                    verdicts.add(row, Verdict.DUPLICATE, "");
                } else {
                    verdicts.add(row, Verdict.CONFLICT, "taken");
                }
            }
            return --repliesLeft == 0
                    ? CompletableFuture.failedFuture(SuretyException.unavailable("no reply"))
                    : CompletableFuture.completedFuture(verdicts.build(batch.size()));
        }

        @Override
        public void flush() {
            onFlush.run();
            if (stalled != null) {
                SuretyException failure = SuretyException.unavailable("no room");
                stalled.completeExceptionally(failure);
                throw failure;
            }
        }

        long closed() {
            return Math.max(clock.sealed(), Math.floorDiv(clock.nowMs() - latenessMs, 1000));
        }

        void advanceClock(long nowMs) throws InterruptedException {
            var _ = moveClock(ClockMove.to(nowMs));
        }

        @Override
        public ClockState moveClock(ClockMove move) throws InterruptedException {
            if (move.nowMs() != null) {
                assertThat(move.nowMs()).isGreaterThan(clock.nowMs());
                beforeMove.run();
                if (movesBeforeALostOne-- == 0) {
                    throw new InterruptedException();
                }
            }
            ManualClock before = clock;
            clock = before.movedBy(move);
            if (clock.equals(ManualClock.UNSTARTED)) {
                return ClockState.UNSTARTED;
            }
            startMs = before.equals(ManualClock.UNSTARTED) ? clock.nowMs() : startMs;
            if (move.load() != null && move.load().position() > 0) {
                clock = clock.noting(move.load(), closed(), !clock.equals(before));
            }
            if (move.nowMs() != null && --movesLeft == 0) {
                throw new InterruptedException();
            }
            return new ClockState(BigDecimal.valueOf(clock.nowMs(), 3), closed(), clock.loads());
        }

        @Override
        public List<Long> closeWindows(long timeMs, long lastSlide, ClockMove.Progress load)
                throws InterruptedException {
            closedMs = timeMs;
            long end = Math.ceilDiv(StreamSchema.slideOf(timeMs), windowSeconds) * windowSeconds;
            var _ = moveClock(new ClockMove(null, Math.min(end, lastSlide), load));
            return List.of(end, Math.ceilDiv(StreamSchema.slideOf(timeMs), shortWindowSeconds) * shortWindowSeconds);
        }

        /** Returns what restores it. */
        Runnable backUp() {
            ManualClock clockThen = clock;
            int savedThen = saved.size();
            Set<String> identitiesThen = Set.copyOf(identities);
            return () -> {
                clock = clockThen.interrupted();
                saved.subList(savedThen, saved.size()).clear();
                identities.retainAll(identitiesThen);
            };
        }
    }

    @TempDir
    Path directory;

    private final ManualStream stream = new ManualStream();
    private final StringWriter refused = new StringWriter();
    private final List<String> notes = new ArrayList<>();
    private List<String> conclusion = List.of();
    private @Nullable Duration maxGap;
    private LiveGzip.Overdue overdue = PipeTest.NEVER;
    private boolean skipOld;
    private boolean keepOpen;
    private String notesName = "log";
    private String site = "a";
    private long aheadMs = 86_400_000;
    private long declaredLatenessMs = SCHEMA.latenessMs();
    private int partitions = 6;
    private long sortMemoryBytes = 2000;

    private static StreamSchema schema(long aheadMs) {
        return schema(aheadMs, 5000);
    }

    private static StreamSchema schema(long aheadMs, long latenessMs) {
        return new StreamSchema(
                List.of(
                        new Column("ts", ColumnType.TIMESTAMP),
                        new Column("id", ColumnType.VARCHAR),
                        new Column("load", ColumnType.decimal(9, 3))),
                0,
                List.of(1),
                -1,
                1_000_000_000,
                null,
                latenessMs,
                aheadMs,
                600_000);
    }

    /** Sorts in so little memory that a few thousand rows fill hundreds of runs. */
    private String replay(String... files) throws IOException, InterruptedException {
        Replay.Settings settings = new Replay.Settings(
                partitions,
                maxGap,
                keepOpen,
                skipOld,
                directory.resolve(notesName),
                sortMemoryBytes,
                directory,
                Instant.ofEpochSecond(WALL),
                notes::add);
        try (Report report = new Report(SCHEMA, List.of("a", "b", "c"), refused);
                Load load = new Replay(stream.schema, stream, report, settings)) {
            for (int file = 0; file < files.length; file++) {
                TextReader reader =
                        TextReader.open(TextReader.Format.CSV, files[file].getBytes(UTF_8), stream.schema, OPTIONS);
                for (Chunk chunk = reader.read(4); chunk.rows() > 0; chunk = reader.read(4)) {
                    load.add(file, chunk);
                }
            }
            load.finish();
            conclusion = load.conclusion();
            return report.summary();
        }
    }

    private static String file(Stream<Long> secondsAfterStart) {
        return secondsAfterStart.map(second -> (START + second) + ",a,1\n").collect(Collectors.joining("", HEADER, ""));
    }

    @Test
    void rowsInAnyOrderAreSavedAndTheEarlierLineWins() throws IOException, InterruptedException {
        Random random = new Random(1);
        List<Reading> winners = new ArrayList<>();
        Set<String> seen = new HashSet<>();
        String[] files = new String[3];
        for (int file = 0; file < files.length; file++) {
            StringBuilder text = new StringBuilder(HEADER);
            for (int row = 0; row < 2000; row++) {
                Reading reading = new Reading(
                        1000 * (START + random.nextInt(2000)), "é" + random.nextInt(3), 1000L * (file * 2000 + row));
                text.append(reading.timeMs / 1000 + "," + reading.id + "," + reading.load / 1000 + "\n");
                if (seen.add(reading.timeMs + reading.id)) {
                    winners.add(reading);
                }
            }
            files[file] = text.toString();
        }
        assertThat(replay(files)).contains("conflict").doesNotContain("late", "future");
        winners.sort(Comparator.comparingLong(Reading::timeMs));
        assertThat(stream.saved).isEqualTo(winners);
        assertThat(stream.closedMs).isEqualTo(winners.getLast().timeMs);
        assertThat(refused.toString().lines().skip(1).map(line -> line.split(",", -1)))
                .hasSize(6000 - winners.size())
                .allMatch(row ->
                        Integer.parseInt(row[2]) == (row[3].charAt(0) - 'a') * 2000 + Integer.parseInt(row[4]) - 2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 172800 1 2 3 4 5             | 6 | 1 future, first at a line 3
            0 1 2 3 4 172800               | 6 |
            -1699999988 0 1 2 3 4          | 5 | 1 late, first at a line 2
            -1699999988 -1699999987 0 1 2  | 3 | 2 late
            31536000 0 1                   | 2 | 1 future, first at a line 2
            0 1 2 999999999 999999998      | 3 | 2 future
            0 2600000 5200000 7900000 10500000 13000000 | 6 |
            -2600000 0 1 2 3 4             | 6 |
            10800 7200 3600 0              | 4 |
            """)
    void theClockFollowsTheDataAndNoWrongClock(String seconds, int saved, @Nullable String refusal)
            throws IOException, InterruptedException {
        assertThat(replay(file(Stream.of(seconds.split(" ")).map(Long::valueOf))))
                .startsWith(saved + " saved")
                .contains(refusal == null ? "0 refused" : refusal);
        assertThat(stream.closedMs).isEqualTo(stream.saved.getLast().timeMs);
    }

    /** A row from each sensor in each second. */
    private String replayEverySecond(int sensors, int fromSecond, int toSecond)
            throws IOException, InterruptedException {
        stream.schema = schema(aheadMs, declaredLatenessMs);
        sortMemoryBytes = 1 << 24;
        return replay(IntStream.range(sensors * fromSecond, sensors * toSecond)
                .mapToObj(row -> (START + row / sensors) + "," + site + row % sensors + ",1\n")
                .collect(Collectors.joining("", HEADER, "")));
    }

    @ParameterizedTest
    @CsvSource({"1, 6", "10, 6", "20, 256", "200, 256"})
    void thinSecondsAreClosedBeforeTheyFillTheHeap(int sensors, int partitions)
            throws IOException, InterruptedException {
        this.partitions = partitions;
        assertThat(replayEverySecond(sensors, 0, 80_000 / sensors)).startsWith("80,000 saved, 0 duplicate, 0 refused");
        assertThat(stream.mostAheadMs / 1000 * Math.min(sensors, partitions)).isBetween(10_000L, 40_000L);
        assertThat(replayEverySecond(sensors, 0, 80_000 / sensors)).startsWith("0 saved, 80,000 duplicate, 0 refused");
    }

    @Test
    void loadsOfTheSameHoursThatAreKeptOpenCloseNothing() throws IOException, InterruptedException {
        keepOpen = true;
        for (String each : List.of("a", "b", "c")) {
            site = each;
            replayEverySecond(6, 0, 15_000);
        }
        assertThat(stream.clock.nowMs()).isEqualTo(START * 1000);
    }

    @Test
    void secondsThatAreKeptOpenStayOpenHoweverManyAreSent() throws IOException, InterruptedException {
        keepOpen = true;
        replayEverySecond(6, 0, 55_000);
        assertThat(stream.clock.nowMs()).isEqualTo(START * 1000);
        assertThat(replayEverySecond(6, 55_000, 75_000)).startsWith("120,000 saved, 0 duplicate, 0 refused");
        site = "b";
        assertThat(replayEverySecond(6, 0, 10)).startsWith("60 saved, 0 duplicate, 0 refused");
    }

    @ParameterizedTest
    @ValueSource(longs = {10_000, 86_400_000})
    void aLongLatenessDoesNotKeepLoadedSecondsOpen(long aheadMs) throws IOException, InterruptedException {
        this.aheadMs = aheadMs;
        declaredLatenessMs = 86_400_000;
        stream.latenessMs = declaredLatenessMs;
        assertThat(replayEverySecond(6, 0, 15_000)).startsWith("90,000 saved, 0 duplicate, 0 refused");
        assertThat(stream.mostOpenMs).isLessThan(7_200_000);
        assertThat(stream.clock.nowMs()).isEqualTo((START + 15_000) * 1000);
    }

    @Test
    void norDoesItOnceTheClockHasStarted() throws IOException, InterruptedException {
        stream.advanceClock(START * 1000);
        aLongLatenessDoesNotKeepLoadedSecondsOpen(10_000);
    }

    @Test
    void aLatenessThatIsCutDuringALoadMakesNoRowLate() throws IOException, InterruptedException {
        declaredLatenessMs = 86_400_000;
        stream.latenessMs = declaredLatenessMs;
        stream.onFlush = () -> stream.latenessMs = SCHEMA.latenessMs();
        assertThat(replayEverySecond(6, 0, 5000)).startsWith("30,000 saved, 0 duplicate, 0 refused");
    }

    @Test
    void norDoesOneThatIsCutJustBeforeTheClockMoves() throws IOException, InterruptedException {
        declaredLatenessMs = 86_400_000;
        stream.latenessMs = declaredLatenessMs;
        stream.beforeMove = () -> stream.latenessMs = stream.saved.isEmpty() ? declaredLatenessMs : SCHEMA.latenessMs();
        assertThat(replayEverySecond(6, 0, 5000)).startsWith("30,000 saved, 0 duplicate, 0 refused");
    }

    @Test
    void batchesThatFailTogetherEndTheLoadWithTheirReason() {
        stream.stalled = new CompletableFuture<>();
        stream.schema = schema(86_400_000);
        assertThatThrownBy(() -> replay(file(Stream.of(0L, 80_000L))))
                .isInstanceOf(SuretyException.class)
                .hasMessage("no room");
    }

    /** A day ends at 6400, and the other task's windows are of 100 s. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2700 2800               | 6400  | false
            2600 2750               | 2800  | true
            6300 6350 6410          | 6500  | true
            -166400 -80000 6400     | 92800 | false
            -900000 6300 6350 6410  | 6500  | true
            """)
    void aLastWindowIsClosedOnlyIfTheDataNearlyReachesItsEnd(String seconds, long closed, boolean staysOpen)
            throws IOException, InterruptedException {
        stream.windowSeconds = 86_400;
        stream.shortWindowSeconds = 100;
        assertThat(replay(file(Stream.of(seconds.split(" ")).map(Long::valueOf))))
                .contains(" 0 refused");

        assertThat(stream.closed()).isEqualTo(START + closed);
        assertThat(conclusion.getFirst())
                .contains(Instant.ofEpochSecond(START + closed).toString());
        assertThat(String.join(" ", conclusion).contains("\"seal\"")).isEqualTo(staysOpen);
    }

    @Test
    void rowsThatWereSentAgainAreNoDuplicatesOfThemselves() throws IOException, InterruptedException {
        stream.sendsTwice = true;
        keepOpen = true;
        String text = file(Stream.of(0L, 1L, 1L, 2L));
        assertThat(replay(text)).startsWith("3 saved, 1 duplicate");
        assertThat(replay(text)).startsWith("0 saved, 4 duplicate");
    }

    @Test
    void aLongWindowDoesNotSealTheRowsBeyondAGap() throws IOException, InterruptedException {
        stream.windowSeconds = 30_000_000;
        String text = file(Stream.of(0L, 100L, 200L, 300L, 2_000_000L));
        replay(text);
        maxGap = Duration.ofDays(30);
        assertThat(replay(text)).startsWith("1 saved, 4 duplicate, 0 refused");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void recentHistoryLeavesThePresentOpen(int seed) throws IOException, InterruptedException {
        Random random = new Random(seed);
        stream.windowSeconds = 86_400L * random.nextInt(1, 30);
        long now = WALL - START;
        List<Long> seconds = new ArrayList<>(
                IntStream.range(-300, 0).mapToObj(row -> now + 900L * row).toList());
        if (seed % 2 == 0) {
            seconds.add(random.nextInt(301), now + random.nextInt(3600, 200_000));
        }
        assertThat(replay(file(seconds.stream()))).startsWith("300 saved");
        assertThat(stream.clock.nowMs()).isLessThan(WALL * 1000);
    }

    @Test
    void aTablesClockStartsAtItsOldestRow() {
        Timeline timeline = new Timeline(WALL * 1000, true);
        Stream.of(-200_000_000L, 0L, 1L, 2L, 3L).forEach(second -> timeline.add((START + second) * 1000));
        assertThat(timeline.span(null, 10_000, null))
                .extracting(Timeline.Span::firstMs)
                .isEqualTo((START - 200_000_000) * 1000);
    }

    @Test
    void rowsBeyondAGapCanBeLoadedAfterwards() throws IOException, InterruptedException {
        String text = file(Stream.of(0L, 100L, 200L, 300L, 2_000_000L));
        assertThat(replay(text)).startsWith("4 saved, 0 duplicate, 1 refused");
        assertThat(notes).singleElement().asString().contains("--max-gap-days");
        maxGap = Duration.ofDays(30);
        assertThat(replay(text)).startsWith("1 saved, 4 duplicate, 0 refused");
    }

    @Test
    void aResumedLoadKnowsWhatWasSavedAndClaimsNothingElse() throws IOException, InterruptedException {
        String text = file(IntStream.range(0, 100).mapToObj(row -> 60L * row)) + START + ",a,2\n";
        stream.movesLeft = 41;
        assertThatThrownBy(() -> replay(text)).isInstanceOf(InterruptedException.class);
        assertThat(replay(text)).startsWith("60 saved, 40 duplicate, 1 refused").contains("1 conflict");
        assertThat(replay(text + (START + 9000) + ",a,1\n")).startsWith("1 saved, 100 duplicate, 1 refused");
        assertThat(replay(text.replace(",a,", ",b,"))).startsWith("0 saved, 0 duplicate, 101 refused");
    }

    @Test
    void noDamageToItsNotesMakesALoadCallSavedRowsLate() throws IOException, InterruptedException {
        String text = file(IntStream.range(0, 6).mapToObj(row -> 60L * row));
        replay(text);
        Path file;
        try (Stream<Path> files = Files.list(directory.resolve(notesName))) {
            file = files.findFirst().orElseThrow();
        }
        byte[] sound = Files.readAllBytes(file);
        ManualClock clock = stream.clock;
        skipOld = true;
        for (int at = 0; at < sound.length; at += Integer.BYTES) {
            byte[] flipped = sound.clone();
            flipped[at] ^= (byte) (1 << at % 7);
            byte[] cut = Arrays.copyOf(sound, at);
            for (byte[] damaged : List.of(flipped, cut, Arrays.copyOf(cut, sound.length))) {
                Files.write(file, damaged);
                stream.clock = clock;
                assertThat(replay(text)).as("byte %d", at).startsWith("0 saved").contains(" 0 refused");
            }
        }
    }

    @Test
    void aLoadResumesAfterAMoveOfTheClockThatTookNoEffect() throws IOException, InterruptedException {
        String text = file(IntStream.range(0, 600).mapToObj(row -> (long) row));
        stream.schema = schema(100_000);
        stream.movesBeforeALostOne = 3;
        assertThatThrownBy(() -> replay(text)).isInstanceOf(InterruptedException.class);
        assertThat(replay(text)).startsWith("300 saved, 300 duplicate, 0 refused");
        assertThat(replay(text)).startsWith("0 saved, 600 duplicate, 0 refused");
    }

    @Test
    void soDoesOneThatWasFinishedWithOnlyTheRemainingRows() throws IOException, InterruptedException {
        String text = file(IntStream.range(0, 600).mapToObj(row -> (long) row));
        stream.schema = schema(100_000);
        stream.movesBeforeALostOne = 3;
        assertThatThrownBy(() -> replay(text)).isInstanceOf(InterruptedException.class);
        replay(file(IntStream.range(300, 600).mapToObj(row -> (long) row)));
        assertThat(replay(text)).startsWith("0 saved, 600 duplicate, 0 refused");
    }

    @ParameterizedTest
    @ValueSource(ints = {94, 95, 96, 99})
    void aRestoreLeavesOnlyTheClosedPartOfABatchBelieved(int closedSeconds) throws IOException, InterruptedException {
        String text = file(IntStream.range(0, 300).mapToObj(row -> (long) row));
        stream.schema = schema(100_000);
        replay(file(IntStream.range(0, closedSeconds).mapToObj(row -> (long) row)));
        Runnable restore = stream.backUp();
        replay(text);
        restore.run();
        replay(hour(1));
        skipOld = true;
        assertThat(replay(file(Stream.of((long) closedSeconds)))).startsWith("0 saved, 0 duplicate, 0 refused");
        assertThat(replay(text)).startsWith("0 saved, " + closedSeconds + " duplicate, 0 refused");
    }

    @Test
    void aLoadResumedOnAnotherMachineCallsNoSavedRowLate(@TempDir Path otherMachine)
            throws IOException, InterruptedException {
        String text = file(IntStream.range(0, 100).mapToObj(row -> 60L * row));
        stream.movesLeft = 41;
        assertThatThrownBy(() -> replay(text)).isInstanceOf(InterruptedException.class);
        Path firstMachine = directory;
        directory = otherMachine;
        ManualClock clock = stream.clock;
        assertThatThrownBy(() -> replay(text))
                .hasMessageContainingAll("nothing was loaded", "a line 2", "another machine", "--skip-old");
        assertThat(stream.saved).hasSize(40);
        assertThat(stream.clock).isEqualTo(clock);

        skipOld = true;
        assertThat(replay(text)).startsWith("60 saved, 0 duplicate, 0 refused").contains("40 skipped");
        directory = firstMachine;
        assertThat(replay(text)).startsWith("0 saved, 40 duplicate, 0 refused").contains("60 skipped");
        assertThat(refused.toString()).doesNotContain("late");
    }

    @Test
    void aRowThatWasSavedWithNoReplyIsNotCalledLateAfterOtherFilesHaveMovedTheClock() throws Exception {
        String text = file(IntStream.range(0, 100).mapToObj(row -> 60L * row));
        stream.repliesLeft = 41;
        assertThatThrownBy(() -> replay(text)).hasMessageContaining("no reply");
        replay(text.replace(",a,", ",b,"));
        skipOld = true;
        assertThat(replay(text)).startsWith("0 saved, 40 duplicate, 59 refused").contains("1 skipped");
    }

    @Test
    void savedRowsAreNotLateAfterTheLatenessIsRaised() throws IOException, InterruptedException {
        String text = file(IntStream.range(0, 100).mapToObj(row -> 60L * row));
        replay(text);
        stream.schema = schema(10_000, 3_600_000);
        assertThat(replay(text)).startsWith("0 saved, 100 duplicate, 0 refused");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rowsThatARestoreGaveUpAreNoDuplicates(int hoursInBackup) throws IOException, InterruptedException {
        loadTwoHoursAndGoBackTo(hoursInBackup);
        replay(hour(2));
        skipOld = true;
        assertThat(replay(hour(0), hour(1))).startsWith("0 saved, " + 60 * hoursInBackup + " duplicate");
    }

    @Test
    void norAreTheyIfTheClockHasBeenMovedPastThem() throws IOException, InterruptedException {
        loadTwoHoursAndGoBackTo(1);
        stream.advanceClock((START + 3 * 3600) * 1000);
        skipOld = true;
        assertThat(replay(hour(1))).startsWith("0 saved, 0 duplicate");
    }

    private void loadTwoHoursAndGoBackTo(int hoursInBackup) throws IOException, InterruptedException {
        Runnable beforeAll = stream.backUp();
        replay(hour(0));
        Runnable afterOne = stream.backUp();
        replay(hour(1));
        (hoursInBackup == 0 ? beforeAll : afterOne).run();
    }

    @Test
    void aRestoreToTheMiddleOfALoadTakesItsNotesBackThere() throws IOException, InterruptedException {
        List<Runnable> backups = new ArrayList<>();
        stream.beforeMove = () -> backups.add(stream.backUp());
        replay(hour(0));
        backups.get(21).run();
        stream.advanceClock((START + 3 * 3600) * 1000);
        skipOld = true;
        assertThat(stream.saved).hasSize(21);
        assertThat(replay(hour(0)))
                .startsWith("0 saved, 20 duplicate, 0 refused")
                .contains("40 skipped");
    }

    @Test
    void soDoesOneWhoseLoadDiedBeforeItsNextCall() throws IOException, InterruptedException {
        assertThat(loadAgainAfterALastRowIsLost("another-cluster"))
                .startsWith("0 saved, 20 duplicate, 39 refused")
                .contains("1 skipped");
        assertThat(stream.saved).hasSize(20 + 60);
    }

    @Test
    void aLastRowThatOlderDisksLackIsSavedAgainBeforeTheClockMoves() throws IOException, InterruptedException {
        assertThat(loadAgainAfterALastRowIsLost("log")).startsWith("0 saved, 21 duplicate, 39 refused");
        assertThat(stream.saved).hasSize(21 + 60).contains(new Reading((START + 20 * 60) * 1000, "a", 1000));
    }

    private String loadAgainAfterALastRowIsLost(String notesAfterRestore) throws IOException, InterruptedException {
        List<Runnable> backups = new ArrayList<>();
        stream.beforeSend = () -> backups.add(stream.backUp());
        stream.movesBeforeALostOne = 21;
        assertThatThrownBy(() -> replay(hour(0))).isInstanceOf(InterruptedException.class);
        assertThat(stream.saved).hasSize(21);
        backups.getLast().run();
        notesName = notesAfterRestore;
        replay(hour(1));
        skipOld = true;
        return replay(hour(0));
    }

    @Test
    void aKilledLoadsLastRowIsKnownAfterOtherFilesHaveClosedIt() throws IOException, InterruptedException {
        assertKilledLoadIsKnownAfter(() -> {});
    }

    @Test
    void soItIsAfterAllNodesRestart() throws IOException, InterruptedException {
        assertKilledLoadIsKnownAfter(() -> stream.clock = stream.clock.interrupted());
    }

    private void assertKilledLoadIsKnownAfter(Runnable event) throws IOException, InterruptedException {
        stream.movesBeforeALostOne = 21;
        assertThatThrownBy(() -> replay(hour(0))).isInstanceOf(InterruptedException.class);
        event.run();
        replay(hour(1));
        assertThat(replay(hour(0))).startsWith("0 saved, 21 duplicate, 39 refused");
    }

    @Test
    void aRestoreVoidsALoadThatNeverMovedTheClock() throws IOException, InterruptedException {
        stream.schema = schema(86_400_000);
        stream.advanceClock(START * 1000);
        Runnable restore = stream.backUp();
        keepOpen = true;
        replay(hour(0));
        restore.run();
        keepOpen = false;
        replay(hour(1));
        skipOld = true;
        assertThat(replay(hour(0))).startsWith("0 saved, 0 duplicate");
    }

    @Test
    void notesOutliveTheirPlaceInTheCluster() throws IOException, InterruptedException {
        for (int loads = 1; loads <= 40; loads++) {
            assertThat(replay(file(IntStream.range(0, loads).mapToObj(row -> 60L * row))))
                    .startsWith("1 saved, " + (loads - 1) + " duplicate, 0 refused");
        }
    }

    @Test
    void aCutInAheadStopsALoadBeforeItsRowsAreLate() throws IOException, InterruptedException {
        String text = file(IntStream.range(0, 300).mapToObj(row -> (long) row));
        stream.schema = schema(100_000);
        stream.onFlush = () -> stream.schema = SCHEMA;
        assertThatThrownBy(() -> replay(text)).hasMessageContaining("ahead was cut");
        assertThat(replay(text)).contains(" 0 refused");
        assertThat(stream.saved).hasSize(300);
    }

    @ParameterizedTest
    @CsvSource({"60, false", "61, true"})
    void notesOfVersion2CallNoMissingRowADuplicate(int drivenSeconds, boolean needsOption) throws Exception {
        String text = file(Stream.of(0L, 60L));
        Batch rows = new Batch(
                0,
                TextReader.open(TextReader.Format.CSV, text.getBytes(UTF_8), SCHEMA, OPTIONS)
                        .read(1));
        Files.write(
                Files.createDirectory(directory.resolve("log")).resolve("earlier.v2"),
                ByteBuffer.allocate(60)
                        .putLong(Long.MIN_VALUE)
                        .putLong((START + drivenSeconds) * 1000)
                        .putLong(Long.MAX_VALUE)
                        .putLong(Long.MIN_VALUE)
                        .putLong(START * 1000)
                        .putLong(START * 1000)
                        .putInt(1)
                        .putLong(LoadNotes.digest(rows, 0))
                        .array());
        stream.clock = ManualClock.at((START + 60) * 1000);
        if (needsOption) {
            assertThatThrownBy(() -> replay(text)).hasMessageContaining("--skip-old");
            skipOld = true;
        }
        assertThat(replay(text)).startsWith("1 saved, 0 duplicate, 0 refused").contains("1 skipped");
    }

    private static String hour(int number) {
        return file(IntStream.range(0, 60).mapToObj(minute -> 3600L * number + 60L * minute));
    }

    @Test
    void aCorrectedRowIsLateAndItsNeighboursAreNot() throws IOException, InterruptedException {
        String text = file(IntStream.range(0, 100).mapToObj(row -> (long) row));
        replay(text);
        assertThat(replay(text.replace("7,a,1", "7,a,2"))).startsWith("0 saved, 90 duplicate, 10 refused");
    }

    @Test
    void rowsOfOneTimeAreFoundWhateverBatchesTheyWereIn() throws IOException, InterruptedException {
        String first = IntStream.range(0, 40_000)
                .mapToObj(id -> START + ",a" + id + ",1\n")
                .collect(Collectors.joining("", HEADER, ""));
        String second = first.replace(",a", ",b");
        replay(first, second);
        assertThat(replay(second)).startsWith("0 saved, 40,000 duplicate, 0 refused");
    }

    @Test
    void norDoThoseOfVersion1() throws Exception {
        ReadingBatch batch = new ReadingBatch(SCHEMA, 1);
        batch.longs(0)[batch.addRow()] = START * 1000;
        batch.strings(1)[0] = "a";
        batch.longs(2)[0] = 1000;
        Base64.Encoder base64 = Base64.getEncoder();
        Files.writeString(
                Files.createDirectory(directory.resolve("log")).resolve(START / 86_400 + ".v1"),
                "\n"
                        + base64.encodeToString(
                                MessageDigest.getInstance("SHA-256").digest(batch.encode())) + " "
                        + base64.encodeToString(Verdicts.allSaved(1).encode()));
        stream.clock = ManualClock.at((START + 60) * 1000);
        assertThat(replay(file(Stream.of(0L, 60L))))
                .startsWith("1 saved, 0 duplicate, 0 refused")
                .contains("1 skipped");
    }

    @Test
    void aLoadResumedWithFewerFilesCallsNoSavedRowLate() throws IOException, InterruptedException {
        String text = file(IntStream.range(0, 100).mapToObj(row -> 60L * row));
        stream.movesLeft = 41;
        assertThatThrownBy(() -> replay(text, text.replace(",a,", ",b,"))).isInstanceOf(InterruptedException.class);
        assertThat(replay(text)).startsWith("60 saved, 40 duplicate, 0 refused");
    }

    @ParameterizedTest
    @CsvSource({"10000, 86400000", "100000, 2000"})
    void aLoadResumesAfterItsStreamsAheadHasChanged(long firstMs, long thenMs)
            throws IOException, InterruptedException {
        String text = file(IntStream.range(0, 300).mapToObj(row -> 3L * row));
        stream.schema = schema(firstMs);
        stream.movesLeft = 5;
        assertThatThrownBy(() -> replay(text)).isInstanceOf(InterruptedException.class);
        int before = stream.saved.size();
        stream.schema = schema(thenMs);
        assertThat(replay(text)).startsWith((300 - before) + " saved, " + before + " duplicate, 0 refused");
        stream.schema = schema(7000);
        assertThat(replay(text)).startsWith("0 saved, 300 duplicate, 0 refused");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0 20260301 20260302 20260303", "20260301 0 0 20260302 20260303"})
    void aTimeOfZeroDoesNotMakeDatesLookLikeATrace(String times) {
        assertThatThrownBy(() -> replay(HEADER + times.replace(" ", ",a,1\n") + ",a,1"))
                .hasMessageContaining("dates such as 1970-08-23");
        assertThat(stream.clock).isEqualTo(ManualClock.UNSTARTED);
    }

    @ParameterizedTest
    @ValueSource(longs = {600, 86_400})
    void aLongTraceMayCountFromZero(long period) throws IOException, InterruptedException {
        assertThat(replay(file(IntStream.range(0, 400).mapToObj(row -> period * row - START))))
                .startsWith("400 saved");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            46095.4;a;1        | dates such as 1970-01-01
            20260301;a;1       | dates such as 1970-08-23
            1700000000000;a;1  | centuries away
            1700000000;a;1,500 | a line 2: column load: '1,500' could be read two ways
            """)
    void aFileThatMayBeMisreadLeavesTheClockAlone(String row, String message) {
        assertThatThrownBy(() -> replay("ts;id;load\n" + row)).hasMessageContaining(message);
        assertThat(stream.clock).isEqualTo(ManualClock.UNSTARTED);
    }

    @Test
    void refusedRowsKeepTheirTextAndAreRefusedAgainAsTheyAre() throws IOException, InterruptedException {
        assertThat(replay(HEADER + "100,a,2\n\n100,b,1,5\n100,c,x\n100,d,\"41\"5\n"))
                .startsWith("1 saved, 0 duplicate, 3 refused");
        String written = refused.toString();
        assertThat(written.lines())
                .satisfiesExactly(
                        line -> assertThat(line)
                                .isEqualTo(
                                        "ts,id,load,refused_file,refused_line,refused_reason,refused_detail,refused_text"),
                        line -> assertThat(line).startsWith(",,,a,4,invalid,").endsWith(",\"100,b,1,5\""),
                        line -> assertThat(line).isEqualTo("100,c,x,a,5,invalid,column load: 'x' is not a number,"),
                        line -> assertThat(line).startsWith(",,,a,6,invalid,").endsWith(",\"100,d,\"\"41\"\"5\""));
        assertThat(replay(written)).startsWith("0 saved, 0 duplicate, 3 refused");
    }

    @Test
    void aFilesPathGivesColumns() {
        Source source = new Source("data/house_12/fridge (2).csv.gz");
        assertThat(source.columnsInPath("house_{home}/{plug} (*).csv*"))
                .isEqualTo(Map.of("home", "12", "plug", "fridge"));
        assertThatThrownBy(() -> source.columnsInPath("{plug}.txt")).hasMessageContaining("does not match");
        assertThatThrownBy(() -> new Source("plug_17.csv").columnsInPath("*{plug}.csv"))
                .hasMessageContaining("where one ends");
    }

    @Test
    void noRowOfAFileIsSentBeforeItsChecksumIsKnown() throws IOException, InterruptedException {
        assertNothingIsSavedFrom(new Source(damagedGzip().toString()));
    }

    @Test
    void norOfAPipeThatPausesBeforeItsChecksum() throws IOException, InterruptedException {
        byte[] bytes = Files.readAllBytes(damagedGzip());
        CompletableFuture<Boolean> sent =
                new CompletableFuture<Boolean>().completeOnTimeout(false, 30, TimeUnit.SECONDS);
        stream.beforeSend = () -> sent.complete(true);
        overdue = new LiveGzip.Overdue(Duration.ofMillis(500), () -> sent.complete(false));
        InputStream before = System.in;
        System.setIn(PipeTest.pausingAt(bytes.length - 8, bytes, sent));
        try {
            assertNothingIsSavedFrom(new Source("-"));
        } finally {
            System.setIn(before);
        }
    }

    @Test
    void norOfAPipe() throws IOException, InterruptedException {
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        new ProcessBuilder("cp", damagedGzip().toString(), pipe.toString()).start();
        assertNothingIsSavedFrom(new Source(pipe.toString()));
    }

    @Test
    void aReplaysInvalidRowIsLateOnceCorrected() throws IOException, InterruptedException {
        assertThat(replay(file(Stream.of(0L, 100L, 200L)) + (START + 150) + ",a,oops\n"))
                .contains("1 invalid");
        assertThat(replay(file(Stream.of(150L)))).startsWith("0 saved").contains("1 late");
    }

    @Test
    void loadingTheRefusedRowsOfRandomHistoryGivesWhatOneLoadDoesAndLeavesThePresentOpen() throws Exception {
        Random random = new Random(1);
        for (int round = 0; round < 40; round++) {
            long end = WALL - START - random.nextLong(60, 3 * 86_400);
            long bodyEnd = end - random.nextLong(20, 60) * 86_400;
            List<Long> seconds = new ArrayList<>();
            random.longs(500, bodyEnd - 3600, bodyEnd).distinct().forEach(seconds::add);
            int body = seconds.size();
            random.longs(3, end - 60, end).distinct().forEach(seconds::add);

            LoadTest run = new LoadTest();
            run.directory = Files.createDirectory(directory.resolve("round" + round));
            run.stream.windowSeconds = List.of(1, 3600, 86_400, 90 * 86_400).get(random.nextInt(4));
            assertThat(run.replay(file(seconds.stream()))).startsWith(body + " saved");
            run.maxGap = Duration.ofDays(61);
            assertThat(run.replay(run.refused.toString())).contains(" 0 duplicate, 0 refused");

            assertThat(run.stream.saved.stream().map(row -> row.timeMs / 1000 - START))
                    .containsExactlyInAnyOrderElementsOf(seconds);
            assertThat(run.stream.closed()).isLessThan(WALL);
        }
    }

    private Path damagedGzip() throws IOException {
        Path file = directory.resolve("in.csv.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write((HEADER + (START + ",a,1\n").repeat(100_000)).getBytes(UTF_8));
        }
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 6] ^= 1;
        return Files.write(file, bytes);
    }

    private void assertNothingIsSavedFrom(Source source) throws IOException, InterruptedException {
        stream.advanceClock(START * 1000);
        try (Inputs inputs = new Inputs(directory, overdue);
                Load load = Load.direct(stream, new Report(SCHEMA, List.of("a"), null))) {
            Text text = new Text(TextReader.Format.CSV, () -> inputs.openAgain(source), 0, OPTIONS, source.live());
            TextSeries series = new TextSeries(SCHEMA, List.of(text), OptionalLong::empty);
            assertThatIOException().isThrownBy(() -> inputs.read(0, source, series, null, load));
        }
        assertThat(stream.saved).isEmpty();
    }

    @Test
    void aDamagedLaterGzipMemberIsAnErrorAndNotTheEnd() throws IOException {
        Path file = directory.resolve("in.csv.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write("100,1\n".getBytes(UTF_8));
        }
        byte[] member = Files.readAllBytes(file);
        Files.write(file, member, StandardOpenOption.APPEND);
        try (InputStream in = new Source(file.toString()).open()) {
            assertThat(in).hasContent("100,1\n100,1\n");
        }
        member[0] ^= 1;
        Files.write(file, member, StandardOpenOption.APPEND);
        try (InputStream in = new Source(file.toString()).open()) {
            assertThatIOException().isThrownBy(in::readAllBytes);
        }
    }
}
