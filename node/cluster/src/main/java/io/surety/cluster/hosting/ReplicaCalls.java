package io.surety.cluster.hosting;

import io.surety.control.PartitionOrders;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.load.Scheduler;
import io.surety.mesh.Async;
import io.surety.mesh.Rpc;
import io.surety.platform.Timings;
import io.surety.stages.partition.PartitionHost;
import io.surety.stages.range.RangeHost;
import io.surety.stages.shared.Hosted;
import io.surety.stages.shared.PartitionCalls;
import io.surety.stages.shared.RangeCalls;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Hands other nodes' calls to the replica that they name, on its loop. Used on the main loop. */
final class ReplicaCalls {
    private final Scheduler scheduler;
    private final Map<String, Hosted> hosted;

    ReplicaCalls(Scheduler scheduler, Map<String, Hosted> hosted) {
        this.scheduler = scheduler;
        this.hosted = hosted;
    }

    void serve(Rpc rpc) {
        rpc.serve(
                PartitionCalls.COUNTS,
                request -> on(
                        request.blocks(),
                        PartitionHost.class,
                        host -> host.answerCounts(request, Timings.LONG_POLL_MS)));
        rpc.serve(
                PartitionCalls.EXTRACT,
                request -> on(request.blocks(), PartitionHost.class, host -> host.extract(request)));
        rpc.serve(PartitionOrders.TRAFFIC, blocks -> on(blocks, PartitionHost.class, PartitionHost::traffic));
        rpc.serve(
                PartitionCalls.OPEN_COUNTS,
                request ->
                        forEstimate(request.counts().blocks(), PartitionHost.class, host -> host.openCounts(request)));
        rpc.serve(
                PartitionCalls.ROWS_REACHED,
                request -> on(request.blocks(), PartitionHost.class, host -> host.rowsReached(request)));
        rpc.serve(
                PartitionCalls.NEXT_ROWS,
                request -> on(request.blocks(), PartitionHost.class, host -> host.nextRows(request)));
        rpc.serve(
                RangeCalls.OVERLAY,
                request -> forEstimate(
                        request.window().ring(),
                        RangeHost.class,
                        host -> host.overlay(request.window(), request.slide())));
        rpc.serve(
                RangeCalls.OVERLAY_RANK,
                request -> on(request.window().ring(), RangeHost.class, host -> host.overlayRanks(request)));
        rpc.serve(
                RangeCalls.TOTALS,
                request -> on(request.window().ring(), RangeHost.class, host -> host.totals(request)));
        rpc.serve(
                RangeCalls.RANKS, request -> on(request.window().ring(), RangeHost.class, host -> host.ranks(request)));
        rpc.serve(
                RangeCalls.LOAD,
                ring -> on(ring, RangeHost.class, host -> CompletableFuture.completedFuture(host.load())));
    }

    private <H extends Hosted, T> CompletableFuture<T> forEstimate(
            FeedId id, Class<H> type, Function<H, CompletableFuture<T>> step) {
        return hosted.containsKey(id.toString()) && scheduler.isTooBusyForEstimates(id.toString())
                ? Async.unavailable(id + " is too busy for an estimate")
                : on(id, type, step);
    }

    private <H extends Hosted, T> CompletableFuture<T> on(
            FeedId id, Class<H> type, Function<H, CompletableFuture<T>> step) {
        Hosted host = hosted.get(id.toString());
        return host == null
                ? Async.unavailable(id + " is not on this node")
                : Async.call(host.loop(), () -> step.apply(type.cast(host)));
    }
}
