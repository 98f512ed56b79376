package io.surety.cluster.range;

import io.surety.cluster.services.RangeCalls;
import io.surety.dataflow.feed.Feed;
import io.surety.mesh.Async;
import io.surety.mesh.Waiters;
import io.surety.operators.counts.RangeWindow;
import io.surety.operators.graph.Grant;
import io.surety.operators.graph.Inputs;
import io.surety.operators.graph.Operator;
import io.surety.operators.graph.Output;
import io.surety.operators.graph.Start;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.MissingSlidesException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves one window's tree to whichever slides the root asks about. Every owner is asked for totals, so all of them stay
 * one slide behind at most, and any can answer the ranks.
 */
final class WindowOperator implements Operator {
    private static final long SLICE_MS = 2;
    private static final int MAX_WAITING_QUERIES = 8;

    private final Platform platform;
    private final Loop loop;
    private final Ring ring;
    private final long seconds;
    private final Grant grant;

    /** The window has counted no slide up to this one. */
    private final long origin;

    private final RangeWindow window;
    private final Overlays overlays;
    private final Lookaheads lookaheads;
    private final Runnable wake;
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

    /**
     * @param floor with no checkpoint, it ignores the slides up to this one, which no result needs
     * @param wake asks its host for a turn
     */
    WindowOperator(
            Platform platform, Loop loop, Ring ring, RangeCalls.Window id, long floor, Start start, Runnable wake) {
        this.platform = platform;
        this.loop = loop;
        this.ring = ring;
        this.seconds = id.seconds();
        this.grant = start.grant();
        ByteReader saved = start.checkpoint() == null ? null : new ByteReader(start.checkpoint());
        this.origin = saved == null ? floor : saved.getSigned();
        this.window = new RangeWindow(ring.log(), origin, seconds, id.ranks());
        if (saved != null) {
            var _ = window.restore(saved.getBytes());
        }
        this.overlays = new Overlays(ring, window, platform.random());
        this.lookaheads = new Lookaheads(platform, loop, window, seconds, overlays::discard);
        this.wake = wake;
        this.waiters = new Waiters(loop);
    }

    static long slideOf(byte[] checkpoint) {
        ByteReader in = new ByteReader(checkpoint);
        var _ = in.getSigned();
        return RangeWindow.slideOf(in.getBytes());
    }

    /** Follows what has been decided, in case the root's requests do not reach this owner. */
    void keepUpWith(long decided) {
        target = Math.max(target, decided);
    }

    CompletableFuture<RangeWindow.Totals> totals(long after) {
        requireWhole(after + 1);
        target = after;
        wake.run();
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
            wake.run();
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
        wake.run();
        return query.reply;
    }

    long ringNeededAfter(long checkpointSlide) {
        long oldest = Math.min(checkpointSlide, lastArrival == Long.MIN_VALUE ? Long.MAX_VALUE : lastArrival);
        return oldest == Long.MAX_VALUE ? oldest : oldest - seconds;
    }

    @Nullable
    String waitingFor() {
        return loaded ? null : "loading the " + seconds + " s window of " + ring.id();
    }

    @Override
    public long position() {
        return lastArrival;
    }

    @Override
    public long heapBytes() {
        return window.heapBytes();
    }

    @Override
    public @Nullable Supplier<byte[]> checkpoint() {
        return loaded && arrived && queries.isEmpty()
                ? () -> new ByteWriter()
                        .putSigned(origin)
                        .putBytes(window.checkpoint())
                        .toBytes()
                : null;
    }

    @Override
    public void stop() {
        stopped = true;
        lookaheads.dropAll();
        overlays.discard();
        failQueries("the window is no longer on this node");
        waiters.wake();
    }

    /** A root that lags may ask for a slide long decided, whose first readings this owner never counted. */
    private void requireWhole(long slide) {
        if (Math.max(ring.start(), slide - seconds) < origin) {
            throw SuretyException.unavailable(ring.id() + " no longer holds the window of slide " + slide);
        }
    }

    @Override
    public boolean advance(Inputs in, Output out) {
        if (!grant.hold(heapBytes())) {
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

        return more;
    }

    private void answer(Query query) {
        long deadlineMs = platform.clock().monotonicMs() + SLICE_MS;
        while (query.values.size() < query.questions.size()) {
            RangeCalls.Question next = query.questions.get(query.values.size());
            // A tree that catches up can outgrow the heap within one query.
            if (platform.clock().monotonicMs() > deadlineMs || !grant.hold(heapBytes()) || !seek(next.slide())) {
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
