package io.surety.cli.ingest;

import io.surety.api.ClockMove;
import io.surety.api.ClockState;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends a replay's sorted rows in batches that each fit within {@code ahead}. It moves the clock only to the first row that
 * it has yet to send, and seals the seconds before that, so no lateness matters to it.
 */
final class ClockDriver implements TimeSorter.RowSink, Closeable {
    private static final int MANY_CLOCK_MOVES = 300;

    /** How far past the newest row a window may always end, and still be closed. */
    private static final long NEAR_MS = Duration.ofHours(1).toMillis();

    private final StreamSchema schema;
    private final Timeline.Span span;
    private final Destination destination;
    private final Report report;
    private final Replay.Settings settings;
    private final LoadNotes notes;
    private final BatchNotes batchNotes;
    private final ClosedRows closedRows;
    private final InFlight inFlight;
    private final OpenWeight weight;
    private final Gaps gaps = new Gaps();
    private final long stepMs;
    private final long closedAtStart;
    private Batch batch;
    private long batchFromMs;
    private long nowMs;
    private long newestMs = Long.MIN_VALUE;

    /** No later row can have been saved, by this load or before it. */
    private long sentThroughMs;

    private long moves;
    private long unfollowed;
    private long firstUnfollowedSlide = Long.MAX_VALUE;
    private boolean aheadWasCut;

    ClockDriver(
            StreamSchema schema,
            ClockState clock,
            Timeline.Span span,
            Destination destination,
            Report report,
            Replay.Settings settings)
            throws IOException {
        this.schema = schema;
        this.span = span;
        this.destination = destination;
        this.report = report;
        this.settings = settings;
        notes = new LoadNotes(settings.notesDirectory(), clock, settings.messages());
        batchNotes = new BatchNotes(settings.notesDirectory());
        closedRows = new ClosedRows(
                schema, Belief.ofAll(settings.notesDirectory(), schema, clock), destination, report, notes, settings);
        inFlight = new InFlight(report);
        weight = new OpenWeight(settings.partitions());
        stepMs = Math.max(1, schema.aheadMs());
        closedAtStart = Objects.requireNonNullElse(clock.closed(), Long.MIN_VALUE);
        nowMs = clock.nowMs();
        sentThroughMs = nowMs + schema.aheadMs();
        batch = new Batch(schema);
    }

    @Override
    public void add(Batch from, int row) throws IOException, InterruptedException {
        long timeMs = from.timeMs(row);
        long fromMs = timeMs > span.lastMs() ? Long.MAX_VALUE : timeMs - Math.floorMod(timeMs, stepMs);
        if (fromMs != batchFromMs || batch.size() == Replay.BATCH_ROWS) {
            send();
            batchFromMs = fromMs;
        }
        batch.add(from, row);
        if (span.firstMs() <= timeMs && timeMs <= span.lastMs()) {
            gaps.add(timeMs);
        }
    }

    /** Returns where it has left the clock and the last windows, in words. */
    List<String> finish() throws IOException, InterruptedException {
        send();
        closedRows.finish();
        awaitVerdicts();
        if (unfollowed > 0) {
            settings.messages()
                    .accept("The clock did not follow " + unfollowed + (unfollowed == 1 ? " row" : " rows")
                            + " beyond a gap after " + Instant.ofEpochMilli(span.lastMs())
                            + ". If their times are right, load again with a --max-gap-days that spans it.");
        }
        List<String> conclusion = new ArrayList<>();
        if (newestMs != Long.MIN_VALUE && !settings.keepOpen()) {
            closeWindows(conclusion);
        } else {
            callClock(null, null);
        }
        if (nowMs != Long.MIN_VALUE) {
            conclusion.addFirst("The stream's clock is at " + Instant.ofEpochMilli(nowMs) + ".");
        }
        return conclusion;
    }

    /** The clock stops at the end of a window. To go part of the way through the next would only make its readings late. */
    private void closeWindows(List<String> conclusion) throws InterruptedException {
        long lastSlide = lastSlideToSeal();
        long nearSlide = Math.floorDiv(newestMs + Math.max(NEAR_MS, gaps.recurringMs()), 1000);
        NavigableSet<Long> ends = new TreeSet<>();
        notes.record(load -> ends.addAll(
                destination.closeWindows(newestMs, Math.min(StreamSchema.slideOf(newestMs), lastSlide), load)));
        callClock(null, ends.floor(Math.min(nearSlide, lastSlide)));
        Long open =
                ends.higher(Math.max(Math.min(nearSlide, lastSlide), Math.floorDiv(nowMs - schema.latenessMs(), 1000)));
        if (open != null) {
            conclusion.add("The window that ends at " + Instant.ofEpochSecond(open)
                    + " stays open, with any longer ones, since it may yet get readings. To close it, load later rows,"
                    + " or POST {\"seal\": " + open + "} to /v1/streams/NAME/clock.");
        }
    }

    /** A seal is for good, so it spares the rows that were not followed, and the present if the data is history. */
    private long lastSlideToSeal() {
        long wallMs = settings.wallTime().toEpochMilli();
        boolean history = span.middleMs() <= wallMs && newestMs <= wallMs + schema.aheadMs();
        long past = Math.max(StreamSchema.slideOf(newestMs), schema.closedThrough(wallMs));
        return Math.min(firstUnfollowedSlide - 1, history ? past : Long.MAX_VALUE);
    }

    @Override
    public void close() throws IOException {
        try (notes) {
            inFlight.drain();
        }
    }

    private void send() throws IOException, InterruptedException {
        Batch full = batch;
        if (full.size() == 0) {
            return;
        }
        batch = new Batch(schema);
        if (full.timeMs(0) > span.lastMs()) {
            unfollowed += full.size();
            firstUnfollowedSlide = Math.min(firstUnfollowedSlide, StreamSchema.slideOf(full.timeMs(0)));
            begin();
            sendRows(full, 0, full.size());
            return;
        }
        newestMs = full.timeMs(full.size() - 1);
        Batch open = wasClosed(full, 0) ? settleClosed(full) : full;
        if (open.size() > 0) {
            begin();
            sendOpen(open);
        }
    }

    private boolean wasClosed(Batch rows, int row) {
        return StreamSchema.slideOf(rows.timeMs(row)) <= closedAtStart;
    }

    /** Returns the other rows. An open second may take what it refused before, and knows its duplicates. */
    private Batch settleClosed(Batch full) throws IOException {
        Batch closed = full.select(row -> wasClosed(full, row));
        if (batchNotes.has(full)) {
            closedRows.addExcused(closed);
        } else {
            closedRows.add(closed);
        }
        return full.select(row -> !wasClosed(full, row));
    }

    /** The cluster learns of the load before it saves a row, since only then are its notes believed. */
    private void begin() throws IOException, InterruptedException {
        if (!notes.isRecorded()) {
            closedRows.finish();
            callClock(nowMs == Long.MIN_VALUE ? span.firstMs() : null, null);
        }
    }

    private void sendOpen(Batch open) throws IOException, InterruptedException {
        if (newestMs > nowMs + schema.aheadMs()) {
            moveTo(open.timeMs(0));
            countWaitForAhead();
        }
        int from = 0;
        // Seconds that are kept open may have more rows in a later load, so they spill instead.
        for (int row = 0; !settings.keepOpen() && row < open.size(); row++) {
            long timeMs = open.timeMs(row);
            if (weight.isFullBefore(timeMs) && timeMs > span.firstMs()) {
                sendRows(open, from, row);
                from = row;
                moveTo(timeMs);
            }
            weight.add(timeMs);
        }
        sendRows(open, from, open.size());
    }

    private void sendRows(Batch rows, int from, int to) throws IOException {
        if (from == to) {
            return;
        }
        Batch open = to - from == rows.size() ? rows : rows.select(row -> from <= row && row < to);
        notes.sending(open);
        long knownThroughMs = sentThroughMs;
        sentThroughMs = Math.max(sentThroughMs, open.timeMs(open.size() - 1));
        inFlight.add(open, destination.send(open.readings), verdicts -> {
            report.countAsSaved(ownDuplicates(open, verdicts, knownThroughMs));
            notes.add(open, verdicts);
            aheadWasCut |= open.timeMs(0) <= span.lastMs() && verdicts.count(Verdict.FUTURE) > 0;
        });
    }

    /** A batch that was saved in part, or whose reply was lost, is sent again. Its rows are then duplicates of themselves. */
    private static int ownDuplicates(Batch rows, Verdicts verdicts, long knownThroughMs) {
        int own = 0;
        LongSet seen = new LongOpenHashSet();
        for (int row = verdicts.count(Verdict.DUPLICATE) == 0 ? rows.size() : 0; row < rows.size(); row++) {
            boolean isNew = rows.timeMs(row) > knownThroughMs && seen.add(LoadNotes.digest(rows, row));
            own += isNew && verdicts.of(row) == Verdict.DUPLICATE ? 1 : 0;
        }
        return own;
    }

    /** Every verdict is noted before the stream can forget it. */
    private void awaitVerdicts() throws IOException {
        destination.flush();
        inFlight.drain();
        if (aheadWasCut) {
            throw new IllegalStateException(
                    "the stream's ahead was cut during the load, so some rows were refused as future."
                            + " Their seconds are still open: run the same command again.");
        }
    }

    /** Takes the clock to the first row that has yet to be sent. */
    private void moveTo(long timeMs) throws IOException, InterruptedException {
        awaitVerdicts();
        callClock(timeMs > nowMs ? timeMs : null, settings.keepOpen() ? null : StreamSchema.slideOf(timeMs) - 1);
        weight.clear();
    }

    private void callClock(@Nullable Long toMs, @Nullable Long seal) throws InterruptedException {
        notes.record(load ->
                nowMs = destination.moveClock(new ClockMove(toMs, seal, load)).nowMs());
    }

    private void countWaitForAhead() {
        if (++moves == MANY_CLOCK_MOVES && span.lastMs() - nowMs > MANY_CLOCK_MOVES * stepMs) {
            settings.messages()
                    .accept(
                            "The load has reached " + Instant.ofEpochMilli(nowMs)
                                    + ". It waits each time that it moves the clock: a stream declared with 'ahead: 1d' loads faster.");
        }
    }
}
