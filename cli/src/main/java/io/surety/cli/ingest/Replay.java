package io.surety.cli.ingest;

import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.server.text.Chunk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads every row, then sends them in order of time and drives the stream's manual clock. A clock cannot be put back, so it
 * does not move until all the files are known to be readable.
 */
public final class Replay implements Load {
    private static final int BATCH_ROWS = 1 << 15;
    /** The stream holds open seconds in memory, so a long {@code ahead} is not used to the full. */
    private static final int MAX_OPEN_ROWS = 1 << 21;

    private static final int MANY_CLOCK_MOVES = 300;
    private static final long YEAR_1973_MS = 94_694_400_000L;
    /** A trace may count from 0, but one that starts this high is a spreadsheet's days, a date's digits or another unit. */
    private static final double LONG_NUMBER = 30_000;

    /**
     * How to replay.
     *
     * @param maxGap the longest gap that the clock follows; null to judge that from the data
     * @param keepOpen whether to leave the last windows open
     * @param notes told what the user should know
     */
    public record Settings(
            @Nullable Duration maxGap,
            boolean keepOpen,
            long sortMemoryBytes,
            Path sortDirectory,
            Instant wallTime,
            Consumer<String> notes) {}

    private final StreamSchema schema;
    private final Destination destination;
    private final Report report;
    private final VerdictLog log;
    private final Settings settings;
    private final TimeSorter sorter;
    private final Timeline timeline = new Timeline();
    private final InFlight inFlight;
    private @Nullable Long clockMs;
    private int file = -1;
    private long fileLastMs = Long.MIN_VALUE;

    /** Takes the stream's clock, or null if it has not started. */
    public Replay(
            StreamSchema schema,
            @Nullable Long clockMs,
            Destination destination,
            Report report,
            VerdictLog log,
            Settings settings)
            throws IOException {
        this.schema = schema;
        this.clockMs = clockMs;
        this.destination = destination;
        this.report = report;
        this.log = log;
        this.settings = settings;
        inFlight = new InFlight(report);
        sorter = new TimeSorter(schema, settings.sortMemoryBytes(), settings.sortDirectory());
    }

    @Override
    public void add(int file, Chunk chunk) throws IOException, InterruptedException {
        for (Verdicts.Run run : chunk.invalid()) {
            // Once the clock had passed them, it would be too late to load them with the option.
            if (run.detail().contains(Chunk.TWO_WAYS)) {
                throw new IllegalArgumentException(
                        report.place(file, chunk.lineOfRow()[run.first()]) + ": " + run.detail());
            }
        }
        report.addInvalid(file, chunk);
        Batch batch = new Batch(file, chunk);
        if (batch.size() == 0) {
            return;
        } else if (file != this.file) {
            this.file = file;
            timeline.addEdge(Math.max(fileLastMs, batch.timeMs(0)));
        }
        fileLastMs = batch.timeMs(batch.size() - 1);
        for (int row = 0; row < batch.size(); row++) {
            timeline.add(batch.timeMs(row));
        }
        sorter.add(batch);
    }

    @Override
    public void finish() throws IOException, InterruptedException {
        timeline.addEdge(fileLastMs);
        Duration maxGap = settings.maxGap();
        Timeline.Span span = timeline.span(
                clockMs,
                schema.aheadMs(),
                maxGap == null ? null : maxGap.toMillis(),
                settings.wallTime().toEpochMilli());
        if (span == null) {
            return;
        }
        if (clockMs == null) {
            checkStart(span);
            destination.advanceClock(span.firstMs());
            clockMs = span.firstMs();
        }
        Sender sender = new Sender(clockMs, span.lastMs());
        sorter.drainTo(sender);
        sender.finish();
    }

    @Override
    public void close() throws IOException {
        try (sorter) {
            inFlight.drain();
        }
    }

    private void checkStart(Timeline.Span span) {
        long timeMs = span.middleMs();
        boolean tooOld = timeMs < YEAR_1973_MS && span.bodyMs() * 1e6 / (double) schema.timeUnitNanos() >= LONG_NUMBER;
        if (tooOld || Math.abs(timeMs) >= Timeline.YEAR_2200_MS) {
            throw new IllegalArgumentException("the times read as "
                    + (tooOld ? "dates such as " + Instant.ofEpochMilli(timeMs) : "dates that are centuries away")
                    + ". Check the stream's time_unit, or give --time-format, such as yyyyMMdd."
                    + " If they are right, start the stream's clock first.");
        }
    }

    /** Cuts sorted rows into batches as an earlier load did, so that it finds them in the log. */
    private final class Sender implements TimeSorter.RowSink {
        private final long followedMs;
        private final long stepMs = Math.max(1, schema.aheadMs());
        private final NavigableMap<Long, Long> stepsMs;
        private Batch batch = new Batch(schema);
        private long batchFromMs;
        private long nowMs;
        private long newestMs = Long.MIN_VALUE;
        private long openRows;
        private long moves;
        private long unfollowed;

        Sender(long nowMs, long followedMs) {
            this.nowMs = nowMs;
            this.followedMs = followedMs;
            // Rows up to the clock were cut by the `ahead` of their day.
            stepsMs = log.steps(nowMs + 1, stepMs);
        }

        @Override
        public void add(Batch from, int row) throws IOException, InterruptedException {
            long timeMs = from.timeMs(row);
            long fromMs = timeMs > followedMs ? Long.MAX_VALUE : startOfStep(timeMs);
            if (fromMs != batchFromMs || batch.size() == BATCH_ROWS) {
                send();
                batchFromMs = fromMs;
            }
            batch.add(from, row);
        }

        private long startOfStep(long timeMs) {
            Map.Entry<Long, Long> step = Objects.requireNonNull(stepsMs.floorEntry(timeMs));
            return Math.max(step.getKey(), timeMs - Math.floorMod(timeMs, step.getValue()));
        }

        void finish() throws IOException, InterruptedException {
            send();
            destination.flush();
            inFlight.drain();
            if (unfollowed > 0) {
                settings.notes()
                        .accept("The clock did not follow " + unfollowed + (unfollowed == 1 ? " row" : " rows")
                                + " beyond a gap after " + Instant.ofEpochMilli(followedMs)
                                + ". If their times are right, load again with a --max-gap-days that spans it.");
            }
            if (newestMs != Long.MIN_VALUE && !settings.keepOpen()) {
                destination.closeWindows(newestMs);
            }
        }

        private void send() throws IOException, InterruptedException {
            Batch full = batch;
            if (full.size() == 0) {
                return;
            }
            batch = new Batch(schema);
            if (full.timeMs(0) > followedMs) {
                unfollowed += full.size();
                inFlight.add(full, destination.send(full.readings), _ -> {});
                return;
            }
            newestMs = full.timeMs(full.size() - 1);
            VerdictLog.Key key = VerdictLog.Key.of(full.readings);
            // An open second may take what it refused before, and knows its duplicates.
            boolean closed = StreamSchema.slideOf(full.timeMs(0)) <= schema.closedThrough(nowMs);
            Verdicts known = closed ? log.find(key) : null;
            if (known != null) {
                inFlight.add(full, CompletableFuture.completedFuture(known), _ -> {});
                return;
            }
            if (full.timeMs(0) > nowMs && (newestMs > nowMs + schema.aheadMs() || openRows >= MAX_OPEN_ROWS)) {
                moveClock(full.timeMs(0));
            }
            openRows += full.size();
            inFlight.add(full, destination.send(full.readings), verdicts -> log.add(key, verdicts));
        }

        private void moveClock(long toMs) throws IOException, InterruptedException {
            // Every verdict is logged before the stream can forget it.
            destination.flush();
            inFlight.drain();
            destination.advanceClock(toMs);
            nowMs = toMs;
            openRows = 0;
            if (++moves == MANY_CLOCK_MOVES && followedMs - toMs > MANY_CLOCK_MOVES * stepMs) {
                settings.notes()
                        .accept(
                                "The load has reached " + Instant.ofEpochMilli(toMs)
                                        + ". It waits each time that it moves the clock: a stream declared with 'ahead: 1d' loads faster.");
            }
        }
    }
}
