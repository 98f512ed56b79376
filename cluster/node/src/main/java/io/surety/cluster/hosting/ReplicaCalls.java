package io.surety.cluster.hosting;

import io.surety.cluster.partition.AwaitedSlides;
import io.surety.cluster.partition.PartitionHost;
import io.surety.cluster.partition.SpillFiles;
import io.surety.cluster.past.PastCalls;
import io.surety.cluster.range.RangeHost;
import io.surety.cluster.services.Hosted;
import io.surety.cluster.services.PartitionCalls;
import io.surety.cluster.services.RangeCalls;
import io.surety.control.PartitionOrders;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedStore;
import io.surety.dataflow.load.LoadMeter;
import io.surety.dataflow.load.Work;
import io.surety.mesh.Async;
import io.surety.mesh.Rpc;
import io.surety.platform.Loop;
import io.surety.storage.Span;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Hands other nodes' calls to the replica that they name, on its loop. Used on the main loop. */
final class ReplicaCalls {
    private final LoadMeter meter;
    private final FeedStore feeds;
    private final Map<String, Hosted> hosted;

    ReplicaCalls(LoadMeter meter, FeedStore feeds, Map<String, Hosted> hosted) {
        this.meter = meter;
        this.feeds = feeds;
        this.hosted = hosted;
    }

    void serve(Rpc rpc) {
        rpc.serve(
                PartitionCalls.COUNTS,
                request ->
                        on(request.blocks(), at(countsOf(request)), PartitionHost.class, host -> host.counts(request)));
        rpc.serve(
                PartitionCalls.EXTRACT,
                request -> on(request.blocks(), Hosted::loop, PartitionHost.class, host -> host.extract(request)));
        rpc.serve(
                PastCalls.PAGE,
                request -> on(
                        request.blocks(), Hosted::loopForHistory, PartitionHost.class, host -> host.pastPage(request)));
        rpc.serve(
                PartitionOrders.TRAFFIC,
                blocks -> on(blocks, Hosted::loop, PartitionHost.class, PartitionHost::traffic));
        rpc.serve(
                PartitionOrders.CLOSED,
                blocks -> on(blocks, Hosted::loop, PartitionHost.class, PartitionHost::closedByItsLog));
        rpc.serve(
                SpillFiles.READ,
                request ->
                        on(request.blocks(), Hosted::loop, PartitionHost.class, host -> host.spills(request.bytes())));
        rpc.serve(
                PartitionCalls.OPEN_COUNTS,
                request -> forEstimate(
                        request.counts().blocks(),
                        countsOf(request.counts()),
                        PartitionHost.class,
                        host -> host.openCounts(request)));
        rpc.serve(
                PartitionCalls.ROWS_REACHED,
                request -> on(
                        request.blocks(),
                        at(new Work.Task(request.taskId())),
                        PartitionHost.class,
                        host -> host.rowsReached(request)));
        rpc.serve(
                PartitionCalls.EARLY_ROWS,
                request -> on(
                        request.blocks(),
                        at(new Work.Task(request.taskId())),
                        PartitionHost.class,
                        host -> host.earlyRows(request)));
        rpc.serve(
                PartitionCalls.EARLY_SLIDE,
                request -> on(request.blocks(), Hosted::loop, PartitionHost.class, host -> host.extractEarly(request)));
        rpc.serve(AwaitedSlides.NOTICES, notices -> {
            for (AwaitedSlides.Notice notice : notices) {
                if (hosted.get(notice.blocks().toString()) instanceof PartitionHost host) {
                    host.awaited().add(notice);
                }
            }
            return CompletableFuture.completedFuture(true);
        });
        rpc.serve(PartitionCalls.NEXT_ROWS, this::nextRows);
        rpc.serve(
                PartitionCalls.SHARE,
                request -> on(
                        request.blocks(),
                        at(new Work.Task(request.vertexId())),
                        PartitionHost.class,
                        host -> host.share(request)));
        rpc.serve(
                PartitionCalls.SHARE_PAGE,
                request -> on(
                        request.share().blocks(),
                        at(new Work.Task(request.share().vertexId())),
                        PartitionHost.class,
                        host -> host.sharePage(request)));
        rpc.serve(
                RangeCalls.OVERLAY,
                request -> forEstimate(
                        request.window().ring(),
                        request.window().work(),
                        RangeHost.class,
                        host -> host.overlay(request.window(), request.slide())));
        rpc.serve(RangeCalls.OVERLAY_RANK, request -> onWindow(request.window(), host -> host.overlayRanks(request)));
        rpc.serve(
                RangeCalls.TOTALS,
                request -> onWindow(request.window(), host -> host.totals(request.window(), request.slide())));
        rpc.serve(RangeCalls.RANKS, request -> onWindow(request.window(), host -> host.ranks(request)));
        rpc.serve(
                RangeCalls.LOAD,
                ring -> on(
                        ring, Hosted::loop, RangeHost.class, host -> CompletableFuture.completedFuture(host.load())));
    }

    private static Work countsOf(PartitionCalls.CountsRequest request) {
        return new Work.Counts(request.countsId());
    }

    private static Function<Hosted, Loop> at(Work work) {
        return host -> host.loopFor(work);
    }

    private CompletableFuture<Span> nextRows(PartitionCalls.RowsRequest request) {
        boolean history =
                feeds.isHistory(FeedId.rows(request.taskId(), request.blocks().part()), request.after());
        return on(
                request.blocks(),
                history ? Hosted::loopForHistory : at(new Work.Task(request.taskId())),
                PartitionHost.class,
                host -> host.nextRows(request));
    }

    private <T> CompletableFuture<T> onWindow(
            RangeCalls.Window window, Function<RangeHost, CompletableFuture<T>> step) {
        return on(window.ring(), at(window.work()), RangeHost.class, step);
    }

    private <H extends Hosted, T> CompletableFuture<T> forEstimate(
            FeedId id, Work work, Class<H> type, Function<H, CompletableFuture<T>> step) {
        return hosted.containsKey(id.toString()) && meter.isTooBusyForEstimates(id.toString(), work)
                ? Async.unavailable(id + " is too busy for an estimate")
                : on(id, at(work), type, step);
    }

    private <H extends Hosted, T> CompletableFuture<T> on(
            FeedId id, Function<Hosted, Loop> loop, Class<H> type, Function<H, CompletableFuture<T>> step) {
        String name = id.toString();
        Hosted host = hosted.get(name);
        if (host == null) {
            return notHere(id);
        }
        // The replica's deletion may overtake a step that waits at a task's priority.
        return Async.call(
                loop.apply(host), () -> host.equals(hosted.get(name)) ? step.apply(type.cast(host)) : notHere(id));
    }

    private static <T> CompletableFuture<T> notHere(FeedId id) {
        return Async.unavailable(id + " is not on this node");
    }
}
