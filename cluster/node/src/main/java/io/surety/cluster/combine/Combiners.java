package io.surety.cluster.combine;

import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.load.LoadMeter;
import io.surety.dataflow.load.Work;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.HashRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The combiners of counts at this node. They are not placed: one starts when it is asked, and goes when it no longer
 * is. Used on the main loop.
 */
public final class Combiners {
    private static final long IDLE_MS = Feed.WAIT_MS + 500;
    private static final long SWEEP_PERIOD_MS = 1_000;

    private final NodeServices services;
    private final Platform platform;
    private final LoadMeter meter;
    private final Map<CountsScope, Combiner> running = new LinkedHashMap<>();
    private int started;

    /** An estimate's merging is kept from delaying the exact answer, where there are two workers. */
    private final class Combiner {
        final String closedWorker = nextWorker();
        final String openWorker = nextWorker();
        final Work work;
        final Loop closedLoop;
        final Loop openLoop;
        final ClosedCombiner closed;
        final OpenCombiner open;
        long askedAtMs;

        Combiner(CountsScope scope) {
            work = new Work.Counts(scope.countsId());
            closedLoop = meter.loopOf(closedWorker, work, List.of()).forWork(work);
            openLoop = meter.loopOf(openWorker, work, List.of()).forWork(work);
            closed = new ClosedCombiner(services, closedLoop, scope);
            open = new OpenCombiner(services, openLoop, scope);
        }
    }

    public Combiners(NodeServices services, LoadMeter meter) {
        this.services = services;
        this.platform = services.links().platform();
        this.meter = meter;
        services.links().rpc().serve(CombinerCalls.COUNTS, about -> {
            PartitionCalls.CountsRequest request = about.request();
            Combiner combiner = combinerOf(about.keys(), request);
            return Async.call(combiner.closedLoop, () -> combiner.closed.counts(request.range(), request.after()));
        });
        services.links().rpc().serve(CombinerCalls.OPEN_COUNTS, about -> {
            PartitionCalls.CountsRequest request = about.request().counts();
            Combiner combiner = combinerOf(about.keys(), request);
            return meter.isTooBusyForEstimates(combiner.openWorker, combiner.work)
                    ? Async.unavailable("this combiner is too busy for an estimate")
                    : Async.call(
                            combiner.openLoop,
                            () -> combiner.open.changedPieces(
                                    request.range(),
                                    request.after(),
                                    about.request().knownVersions()));
        });
    }

    public void mapChanged() {
        running.values().forEach(combiner -> combiner.closedLoop.execute(combiner.closed::wake));
    }

    private Combiner combinerOf(HashRange keys, PartitionCalls.CountsRequest request) {
        if (running.isEmpty()) {
            platform.mainLoop().schedule(SWEEP_PERIOD_MS, this::sweep);
        }
        Combiner combiner = running.computeIfAbsent(
                new CountsScope(request.blocks().owner(), request.countsId(), keys), Combiner::new);
        combiner.askedAtMs = platform.clock().monotonicMs();
        return combiner;
    }

    private String nextWorker() {
        started = (started + 1) % platform.cpu().cores();
        return "combiners-" + started;
    }

    private void sweep() {
        long idleBeforeMs = platform.clock().monotonicMs() - IDLE_MS;
        for (Combiner combiner : running.values()) {
            // A worker that is behind may have stamped a request much later than it came.
            long beforeMs = combiner.askedAtMs < idleBeforeMs ? Long.MAX_VALUE : idleBeforeMs;
            combiner.closedLoop.execute(() -> combiner.closed.expire(beforeMs));
        }
        running.values().removeIf(combiner -> combiner.askedAtMs < idleBeforeMs);
        if (!running.isEmpty()) {
            platform.mainLoop().schedule(SWEEP_PERIOD_MS, this::sweep);
        }
    }
}
