package io.surety.stages.range;

import io.surety.dataflow.Operator;
import io.surety.dataflow.Output;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.load.Urgency;
import io.surety.mesh.Async;
import io.surety.operators.counts.GroupKey;
import io.surety.operators.counts.RangeWindow;
import io.surety.platform.Platform;
import io.surety.platform.Timings;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.stages.shared.RangeCalls;
import io.surety.storage.MissingSlidesException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves one window's tree to whichever slides the roots ask about. An owner that is not asked follows what has been
 * decided, so it is a few slides behind at most.
 */
final class WindowOperator implements Operator {
    private static final long SLICE_MS = 2;
    private static final long SETTLE_AFTER_MS = 400;
    private static final int SLIDES_PER_SETTLING = 16;
    private static final int MAX_WAITING_QUERIES = 16;
    private static final int KEPT_TOTALS = 2;

    private final Context context;
    private final Platform platform;

    private final Feed ring;
    private final LongSupplier ringEnd;
    private final long seconds;
    private final BooleanSupplier spare;
    private final long start;
    private final long origin;
    private final RangeWindow window;
    private final Overlays overlays;

    private final Deque<Query> queries = new ArrayDeque<>();
    /** By the slide that they follow. Several roots ask for the same, one after another, and need not move the tree back. */
    private final NavigableMap<Long, CompletableFuture<RangeWindow.Totals>> foundTotals = new TreeMap<>();

    private final NavigableMap<Long, CompletableFuture<RangeWindow.Totals>> wantedTotals = new TreeMap<>();

    private long target = Long.MIN_VALUE;
    private long lastArrival = Long.MIN_VALUE;
    private boolean arrived;
    private boolean loaded;
    private boolean settleScheduled;
    private boolean settleDue;
    private boolean justSettled;
    private long settleFrom = Long.MIN_VALUE;

    private record Query(
            List<RangeCalls.Question> questions,
            List<List<RangeCalls.Ranked>> values,
            CompletableFuture<List<List<RangeCalls.Ranked>>> reply) {}

    /** Without a checkpoint it ignores the slides up to the ring's floor. {@code spare} says whether nothing relies on it yet. */
    WindowOperator(
            Context context,
            Platform platform,
            Output ring,
            long start,
            long floor,
            long seconds,
            boolean ranks,
            BooleanSupplier spare) {
        this.context = context;
        this.platform = platform;
        this.ring = ring.feed();
        this.ringEnd = ring::position;
        this.seconds = seconds;
        this.spare = spare;
        this.start = start;
        byte[] checkpoint = context.checkpoint();
        ByteReader saved = checkpoint == null ? null : new ByteReader(checkpoint);
        this.origin = saved == null ? floor : saved.getSigned();
        this.window = new RangeWindow(this.ring.log(), origin, seconds, ranks);
        if (saved != null) {
            context.restoredAt(window.restore(saved.getBytes()));
        }
        this.overlays = new Overlays(this.ring, window, platform.random());
    }

    /** Follows what has been decided, in case the root's requests do not reach this owner. */
    void keepUpWith(long decided) {
        if (decided > target) {
            target = decided;
            context.wake();
        }
    }

    CompletableFuture<RangeCalls.Totals> totals(
            RangeCalls.TotalsRequest request, Supplier<RangeCalls.Collected> collected) {
        requireWhole(request.slide() + 1);
        return Async.then(context, totalsAfter(request.slide()), totals -> {
            List<RangeCalls.Question> likely = request.likely().stream()
                    .<RangeCalls.Question>map(cell -> new RangeCalls.PartsOf(request.slide() + 1, GroupKey.NONE, cell))
                    .toList();
            return likely.isEmpty() || totals.changes().size() > 1
                    ? CompletableFuture.completedFuture(new RangeCalls.Totals(totals, List.of(), collected.get()))
                    : values(likely).thenApply(parts -> new RangeCalls.Totals(totals, parts, collected.get()));
        });
    }

    private CompletableFuture<RangeWindow.Totals> totalsAfter(long after) {
        wantedTotals.values().removeIf(CompletableFuture::isDone);
        CompletableFuture<RangeWindow.Totals> totals = foundTotals.getOrDefault(after, wantedTotals.get(after));
        if (totals == null) {
            totals = Async.within(
                    context, Timings.LONG_POLL_MS, "the counts of " + ring.id(), new CompletableFuture<>());
            wantedTotals.put(after, totals);
            target = after;
            if (!arrived || lastArrival != after || after < ringEnd.getAsLong()) {
                context.wake();
            }
        }
        return totals;
    }

    /** Null until the window has come to rest. */
    RangeCalls.@Nullable Overlay overlay(long slide, OpenCounts open) {
        requireWhole(slide);
        return isAtRest() ? overlays.build(slide, seconds, ringEnd.getAsLong(), open) : null;
    }

    Overlays overlays() {
        return overlays;
    }

    boolean isLoaded() {
        return loaded;
    }

    CompletableFuture<List<List<RangeCalls.Ranked>>> values(List<RangeCalls.Question> wanted) {
        if (!window.keepsRanks() || queries.size() >= MAX_WAITING_QUERIES) {
            throw SuretyException.unavailable("this owner cannot answer ranks just now");
        }
        requireWhole(wanted.getFirst().slide());
        Query query = new Query(wanted, new ArrayList<>(), new CompletableFuture<>());
        queries.add(query);
        target = Math.max(target, wanted.getLast().slide());
        context.wake();
        return query.reply;
    }

    @Override
    public long position() {
        return lastArrival;
    }

    @Override
    public Urgency urgency() {
        return loaded ? Urgency.AWAITED : spare.getAsBoolean() ? Urgency.BACKGROUND : Urgency.LOADING;
    }

    @Override
    public long heapBytes() {
        return window.heapBytes();
    }

    @Override
    public @Nullable Supplier<byte[]> checkpoint() {
        return isAtRest() && justSettled
                ? () -> new ByteWriter()
                        .putSigned(origin)
                        .putBytes(window.checkpoint())
                        .toBytes()
                : null;
    }

    @Override
    public long needsAfter(long checkpoint) {
        long oldest = Math.min(checkpoint, lastArrival == Long.MIN_VALUE ? Long.MAX_VALUE : lastArrival);
        return oldest == Long.MAX_VALUE ? oldest : oldest - seconds;
    }

    @Override
    public boolean advance() {
        justSettled = false;
        try {
            Query query = queries.peek();
            if (query != null) {
                answer(query);
                return true;
            }
            wantedTotals.values().removeIf(CompletableFuture::isDone);
            if (!wantedTotals.isEmpty() && wantedTotals.firstKey() < ringEnd.getAsLong()) {
                findTotals(wantedTotals.firstKey());
                return true;
            }
            if (!seek(Math.min(target, ringEnd.getAsLong()))) {
                return true;
            }
        } catch (MissingSlidesException hole) {
            // Another owner answers meanwhile, and the ring's repair wakes this again.
            failQueries(String.valueOf(hole.getMessage()));
            return false;
        }
        loaded = true;
        settleLater();
        return false;
    }

    /** Settling and checkpoints wait until this slide's results are out. */
    private void settleLater() {
        if (settleDue) {
            settleDue = false;
            window.settle();
            justSettled = true;
            settleFrom = lastArrival + SLIDES_PER_SETTLING;
        } else if (!settleScheduled && (window.isRipe() || lastArrival >= settleFrom)) {
            settleScheduled = true;
            context.schedule(SETTLE_AFTER_MS, () -> {
                settleScheduled = false;
                settleDue = true;
                context.wake();
            });
        }
    }

    private void findTotals(long after) {
        if (seek(after)) {
            RangeWindow.Totals totals = window.totals(ringEnd.getAsLong());
            // After several changes, the questions start at the first.
            target = totals.changes().size() == 1 ? Math.max(target, after + 1) : after;
            Objects.requireNonNull(wantedTotals.remove(after)).complete(totals);
            foundTotals.put(after, CompletableFuture.completedFuture(totals));
            if (foundTotals.size() > KEPT_TOTALS) {
                foundTotals.pollFirstEntry();
            }
        }
    }

    private void answer(Query query) {
        long deadlineMs = platform.clock().monotonicMs() + SLICE_MS;
        while (query.values.size() < query.questions.size()) {
            RangeCalls.Question next = query.questions.get(query.values.size());
            if (platform.clock().monotonicMs() > deadlineMs || !seek(next.slide())) {
                return;
            }
            query.values.add(next.answer(window.ranksOf(next.group())));
        }
        queries.remove().reply.complete(query.values);
    }

    /** A root that lags may ask for a slide long decided, whose window lacks the readings up to the origin here. */
    private void requireWhole(long slide) {
        if (Math.max(start, slide - seconds) < origin) {
            throw SuretyException.unavailable(ring.id() + " no longer holds the window of slide " + slide);
        }
    }

    private boolean isAtRest() {
        return loaded && arrived && queries.isEmpty();
    }

    private boolean seek(long slide) {
        if (!arrived || lastArrival != slide) {
            overlays.discard();
            // Stays false if the seek throws.
            arrived = false;
            arrived = window.seek(slide);
            lastArrival = arrived ? slide : lastArrival;
        }
        return arrived;
    }

    private void failQueries(String detail) {
        while (!wantedTotals.isEmpty()) {
            wantedTotals.pollFirstEntry().getValue().completeExceptionally(SuretyException.unavailable(detail));
        }
        while (!queries.isEmpty()) {
            queries.remove().reply.completeExceptionally(SuretyException.unavailable(detail));
        }
    }
}
