package io.surety.cluster.range;

import io.surety.cluster.services.RangeCalls;
import io.surety.cluster.services.Slices;
import io.surety.dataflow.feed.Feed;
import io.surety.mesh.Async;
import io.surety.mesh.Waiters;
import io.surety.operators.counts.RangeWindow;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.SuretyException;
import io.surety.storage.MissingSlidesException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves one window's tree to whichever slides the root asks about. Every owner is asked for totals, so all of them stay
 * one slide behind at most, and any can answer the ranks.
 */
final class WindowOperator {
    private static final long SLICE_MS = 2;
    private static final int MAX_WAITING_QUERIES = 8;

    private final Platform platform;
    private final Loop loop;
    private final Ring ring;
    private final long seconds;
    private final LongPredicate mayHoldBytes;
    private final WindowCheckpoints checkpoints;
    private final RangeWindow window;
    private final Overlays overlays;
    private final Lookaheads lookaheads;
    private final Slices slices;
    private final Waiters waiters;
    private final Deque<Query> queries = new ArrayDeque<>();
    private final Map<Long, CompletableFuture<RangeCalls.Overlay>> building = new HashMap<>();
    private long target = Long.MIN_VALUE;
    private long lastArrival = Long.MIN_VALUE;
    private boolean arrived;
    private boolean loaded;
    private boolean stopped;

    private record Query(
            List<RangeCalls.Question> questions,
            List<List<RangeCalls.Ranked>> values,
            CompletableFuture<List<List<RangeCalls.Ranked>>> reply) {}

    /** @param mayHoldBytes told the tree's size, and says whether it may go on. */
    WindowOperator(
            Platform platform,
            Loop loop,
            Ring ring,
            String checkpointPath,
            long floor,
            long seconds,
            boolean ranks,
            LongPredicate mayHoldBytes) {
        this.platform = platform;
        this.loop = loop;
        this.ring = ring;
        this.seconds = seconds;
        this.mayHoldBytes = mayHoldBytes;
        this.checkpoints = new WindowCheckpoints(platform, loop, checkpointPath);
        this.window = checkpoints.open(floor, origin -> new RangeWindow(ring.log(), origin, seconds, ranks));
        this.overlays = new Overlays(ring, window, platform.random());
        this.lookaheads = new Lookaheads(platform, loop, window, seconds, overlays::discard);
        this.slices = new Slices(loop, this::work);
        this.waiters = new Waiters(loop);
    }

    /** Follows what has been decided, in case the root's requests do not reach this owner. */
    void keepUpWith(long decided) {
        target = Math.max(target, decided);
        wake();
    }

    void wake() {
        slices.wake();
    }

    CompletableFuture<RangeWindow.Totals> totals(long after) {
        requireWhole(after + 1);
        target = after;
        wake();
        return waiters.await(Feed.WAIT_MS, "the counts of " + ring.id(), () -> {
            if (stopped || target != after) {
                throw SuretyException.unavailable("the window has moved on");
            }
            return arrived && lastArrival == after && ring.end().getAsLong() > after
                    ? window.totals(ring.end().getAsLong())
                    : null;
        });
    }

    /** Asks what has changed in the open slides, and waits for the window to come to rest. Those who ask meanwhile share the answer. */
    CompletableFuture<RangeCalls.Overlay> overlay(long slide, OpenCounts open) {
        if (!loaded) {
            throw SuretyException.unavailable(ring.id() + " is too far behind");
        }
        requireWhole(slide);
        long openAfter = Math.max(ring.end().getAsLong(), slide - seconds);
        building.values().removeIf(CompletableFuture::isDone);
        return building.computeIfAbsent(
                        slide,
                        _ -> Async.then(
                                loop, lookaheads.refresh(open, openAfter, slide), _ -> awaitOverlay(slide, open)))
                .copy();
    }

    private CompletableFuture<RangeCalls.Overlay> awaitOverlay(long slide, OpenCounts open) {
        if (lookaheads.any()) {
            wake();
        }
        return waiters.await(Feed.WAIT_MS, "the window of " + ring.id(), () -> {
            if (stopped) {
                throw SuretyException.unavailable("the window is no longer on this node");
            }
            return arrived && queries.isEmpty()
                    ? overlays.build(slide, seconds, ring.end().getAsLong(), open, lookaheads)
                    : null;
        });
    }

    Overlays overlays() {
        return overlays;
    }

    CompletableFuture<List<List<RangeCalls.Ranked>>> values(List<RangeCalls.Question> wanted) {
        if (!window.keepsRanks() || queries.size() >= MAX_WAITING_QUERIES) {
            throw SuretyException.unavailable("this owner cannot answer ranks just now");
        }
        requireWhole(wanted.getFirst().slide());
        Query query = new Query(wanted, new ArrayList<>(), new CompletableFuture<>());
        queries.add(query);
        target = Math.max(target, wanted.getLast().slide());
        wake();
        return query.reply;
    }

    long ringNeededAfter() {
        long oldest = Math.min(checkpoints.slide(), lastArrival == Long.MIN_VALUE ? Long.MAX_VALUE : lastArrival);
        return oldest == Long.MAX_VALUE ? oldest : oldest - seconds;
    }

    @Nullable
    String waitingFor() {
        return loaded ? null : "loading the " + seconds + " s window of " + ring.id();
    }

    void stop() {
        stopped = true;
        checkpoints.delete();
        lookaheads.dropAll();
        overlays.discard();
        failQueries("the window is no longer on this node");
        waiters.wake();
    }

    /** A root that lags may ask for a slide long decided, whose first readings this owner never counted. */
    private void requireWhole(long slide) {
        if (Math.max(ring.start(), slide - seconds) < checkpoints.origin()) {
            throw SuretyException.unavailable(ring.id() + " no longer holds the window of slide " + slide);
        }
    }

    private boolean work() {
        if (stopped || !fitsHeap()) {
            return false;
        }
        try {
            Query query = queries.peek();
            if (query != null) {
                answer(query);
                return true;
            }
            if (!seek(Math.min(target, ring.end().getAsLong()))) {
                return true;
            }
        } catch (MissingSlidesException hole) {
            // Another owner answers meanwhile, and the ring's repair wakes this again.
            failQueries(String.valueOf(hole.getMessage()));
            return false;
        }
        loaded = true;
        boolean more = lookaheads.advance();
        waiters.wake();
        if (fitsHeap()) {
            checkpoints.maybeSave(window, lastArrival);
        }
        return more;
    }

    private boolean fitsHeap() {
        return mayHoldBytes.test(window.heapBytes());
    }

    private void answer(Query query) {
        long deadlineMs = platform.clock().monotonicMs() + SLICE_MS;
        while (query.values.size() < query.questions.size()) {
            RangeCalls.Question next = query.questions.get(query.values.size());
            if (platform.clock().monotonicMs() > deadlineMs || !seek(next.slide())) {
                return;
            }
            query.values.add(next.answer(window::valueAtRank, window::countAtMost));
        }
        queries.remove().reply.complete(query.values);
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
        while (!queries.isEmpty()) {
            queries.remove().reply.completeExceptionally(SuretyException.unavailable(detail));
        }
    }
}
