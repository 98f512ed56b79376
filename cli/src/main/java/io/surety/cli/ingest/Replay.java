package io.surety.cli.ingest;

import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.server.text.Chunk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads every row, then sends them in order of time and drives the stream's manual clock. A clock cannot be put back, so it
 * does not move until all the files are known to be readable.
 */
public final class Replay implements Load {
    static final int BATCH_ROWS = 1 << 15;

    private static final int MANY_CLOCK_MOVES = 300;
    private static final long YEAR_1973_MS = 94_694_400_000L;
    /** A trace may count from 0, but one that starts this high is a spreadsheet's days, a date's digits or another unit. */
    private static final double LONG_NUMBER = 30_000;

    /**
     * How to replay.
     *
     * @param partitions how many the stream has
     * @param maxGap the longest gap that the clock follows; null to judge that from the data
     * @param keepOpen whether to leave the last windows open
     * @param skipOld whether to go on past rows of which nothing says whether they are saved
     * @param notesDirectory where this stream's loads note what they have saved
     * @param messages told what the user should know
     */
    public record Settings(
            int partitions,
            @Nullable Duration maxGap,
            boolean keepOpen,
            boolean skipOld,
            Path notesDirectory,
            long sortMemoryBytes,
            Path sortDirectory,
            Instant wallTime,
            Consumer<String> messages) {}

    private final StreamSchema schema;
    private final Destination destination;
    private final Report report;
    private final LoadNotes notes;
    private final EarlierLoads earlier;
    private final ClosedRows closedRows;
    private final Settings settings;
    private final TimeSorter sorter;
    private final Timeline timeline = new Timeline();
    private final InFlight inFlight;
    private @Nullable Long clockMs;
    private int file = -1;
    private long fileLastMs = Long.MIN_VALUE;
    private long latestMs = Long.MIN_VALUE;

    /** Takes the stream's clock, or null if it has not started. */
    public Replay(
            StreamSchema schema, @Nullable Long clockMs, Destination destination, Report report, Settings settings)
            throws IOException {
        this.schema = schema;
        this.clockMs = clockMs;
        this.destination = destination;
        this.report = report;
        long startMs = Objects.requireNonNullElse(clockMs, Long.MIN_VALUE);
        notes = new LoadNotes(settings.notesDirectory(), startMs, settings.messages());
        earlier = new EarlierLoads(settings.notesDirectory(), schema, startMs);
        closedRows = new ClosedRows(schema, earlier, destination, report, notes, settings);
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
            latestMs = Math.max(latestMs, batch.timeMs(row));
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
        // The seconds of a stream that had started may keep an earlier lateness, and a stray row must stay in the
        // future.
        boolean mayLead = clockMs == null && !settings.keepOpen() && latestMs <= span.lastMs();
        if (clockMs == null) {
            checkStart(span);
            notes.answeredAndMovingTo(span.firstMs());
            destination.advanceClock(span.firstMs());
            clockMs = span.firstMs();
        }
        Sender sender = new Sender(clockMs, span.lastMs(), mayLead);
        sorter.drainTo(sender);
        sender.finish();
    }

    @Override
    public void close() throws IOException {
        try (sorter;
                notes) {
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

    /** Cuts sorted rows into batches that each fit within `ahead`. */
    private final class Sender implements TimeSorter.RowSink {
        private final long followedMs;
        private final long stepMs = Math.max(1, schema.aheadMs());
        private final long closedAtStart;
        private final BatchNotes batchNotes = new BatchNotes(settings.notesDirectory());
        private final OpenWeight weight = new OpenWeight(schema, settings.partitions(), settings.keepOpen());
        private Batch batch = new Batch(schema);
        private long batchFromMs;
        private long nowMs;
        private long newestMs = Long.MIN_VALUE;
        private long moves;
        private long unfollowed;

        /** Whether the clock may run ahead of the rows, by the lateness. */
        private boolean mayLead;

        Sender(long nowMs, long followedMs, boolean mayLead) throws IOException {
            this.mayLead = mayLead;
            this.nowMs = nowMs;
            this.followedMs = followedMs;
            closedAtStart = schema.closedThrough(nowMs);
            // Loads that keep seconds open often share them, and must not close them on each other.
            if (!settings.keepOpen()) {
                earlier.forEachBatchAfter(nowMs, weight::addEarlier);
            }
        }

        @Override
        public void add(Batch from, int row) throws IOException, InterruptedException {
            long timeMs = from.timeMs(row);
            long fromMs = timeMs > followedMs ? Long.MAX_VALUE : timeMs - Math.floorMod(timeMs, stepMs);
            if (fromMs != batchFromMs || batch.size() == BATCH_ROWS) {
                send();
                batchFromMs = fromMs;
            }
            batch.add(from, row);
        }

        void finish() throws IOException, InterruptedException {
            send();
            closedRows.finish();
            destination.flush();
            inFlight.drain();
            notes.answeredAndMovingTo(nowMs);
            if (unfollowed > 0) {
                settings.messages()
                        .accept("The clock did not follow " + unfollowed + (unfollowed == 1 ? " row" : " rows")
                                + " beyond a gap after " + Instant.ofEpochMilli(followedMs)
                                + ". If their times are right, load again with a --max-gap-days that spans it.");
            }
            if (newestMs != Long.MIN_VALUE && !settings.keepOpen()) {
                notes.answeredAndMovingTo(destination.closeWindows(newestMs));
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
                sendOpen(full);
                return;
            }
            newestMs = full.timeMs(full.size() - 1);
            Batch open = wasClosed(full, 0) ? settleClosed(full) : full;
            if (open.size() > 0) {
                sendOpen(open);
            }
        }

        private boolean wasClosed(Batch rows, int row) {
            return StreamSchema.slideOf(rows.timeMs(row)) <= closedAtStart;
        }

        /** Returns the other rows. An open second may take what it refused before, and knows its duplicates. */
        private Batch settleClosed(Batch full) throws IOException {
            Verdicts known = batchNotes.find(full);
            if (known != null) {
                report.add(full, known);
                return new Batch(schema);
            }
            closedRows.add(full.select(row -> wasClosed(full, row)));
            return full.select(row -> !wasClosed(full, row));
        }

        /** The stream holds open seconds in memory, so a long {@code ahead} is not used to the full. */
        private void sendOpen(Batch open) throws IOException, InterruptedException {
            closedRows.finish();
            if (newestMs > nowMs + schema.aheadMs() && mayMoveTo(open.timeMs(0))) {
                moveClock(open.timeMs(0));
                countWaitForAhead(nowMs);
            }
            int from = 0;
            for (int row = 0; row < open.size(); row++) {
                long timeMs = open.timeMs(row);
                if (weight.isFullBefore(timeMs)) {
                    sendRows(open, from, row);
                    from = row;
                    makeRoomFor(timeMs);
                }
                weight.add(timeMs);
            }
            sendRows(open, from, open.size());
        }

        /** Closes seconds before a time. All their rows have been sent, so a long lateness need not keep them open. */
        private void makeRoomFor(long timeMs) throws IOException, InterruptedException {
            boolean mustLead = weight.isAllAfter(schema.closedThrough(Math.max(nowMs, timeMs)));
            if (mustLead && mayLead) {
                awaitVerdicts();
                mayLead = destination.latenessMs() == schema.latenessMs();
            }
            if (mustLead && mayLead && timeMs + schema.latenessMs() > nowMs) {
                moveClock(timeMs + schema.latenessMs());
            } else if (mayMoveTo(timeMs)) {
                moveClock(timeMs);
            }
            weight.clear();
        }

        private boolean mayMoveTo(long timeMs) {
            return timeMs > nowMs && timeMs <= followedMs;
        }

        private void sendRows(Batch rows, int from, int to) throws IOException {
            if (from == to) {
                return;
            }
            Batch open = to - from == rows.size() ? rows : rows.select(row -> from <= row && row < to);
            notes.sending(open);
            inFlight.add(open, destination.send(open.readings), verdicts -> {
                notes.add(open, verdicts);
                return closedRows.withNoted(open, verdicts);
            });
        }

        private void awaitVerdicts() throws IOException, InterruptedException {
            destination.flush();
            inFlight.drain();
        }

        private void moveClock(long toMs) throws IOException, InterruptedException {
            // Every verdict is noted before the stream can forget it.
            awaitVerdicts();
            notes.answeredAndMovingTo(toMs);
            destination.advanceClock(toMs);
            nowMs = toMs;
            if (!weight.isAllAfter(schema.closedThrough(toMs))) {
                weight.clear();
            }
        }

        private void countWaitForAhead(long toMs) {
            if (++moves == MANY_CLOCK_MOVES && followedMs - toMs > MANY_CLOCK_MOVES * stepMs) {
                settings.messages()
                        .accept(
                                "The load has reached " + Instant.ofEpochMilli(toMs)
                                        + ". It waits each time that it moves the clock: a stream declared with 'ahead: 1d' loads faster.");
            }
        }
    }
}
