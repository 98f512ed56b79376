package io.surety.control;

import io.surety.control.catalog.NodeSize;
import io.surety.control.history.NodeRun;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Holding;
import io.surety.dataflow.load.NodeLoad;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's part of a survey.
 *
 * @param warm whether it has compiled its code and loaded its windows since it started
 * @param stopped the exceptions that have stopped work there, by the id of its task or counts
 * @param lacks what work there waits for, by the id of its task, counts, vertex or stream
 * @param holdings null if it could not force its feeds in time
 */
public record NodeReport(
        NodeRun run,
        boolean warm,
        NodeSize size,
        long diskFreeBytes,
        SortedMap<Long, String> stopped,
        SortedMap<Long, String> lacks,
        NodeLoad load,
        @Nullable List<Holding> holdings) {
    public static final long PATIENCE_MS = 3_000;

    private static final Codec<NodeSize> SIZE = new Codec<>(
            (out, size) -> out.putVarint(size.heapBytes())
                    .putVarint((long) size.cores())
                    .putBytes(size.affinity().toByteArray()),
            in -> new NodeSize(in.getVarint(), in.getCount(Integer.MAX_VALUE), BitSet.valueOf(in.getBytes())));
    private static final Codec<SortedMap<Long, String>> CAUSES = Codec.LONG.mapTo(Codec.STRING);
    private static final Codec<List<Holding>> HOLDINGS = new Codec<Holding>(
                    (out, holding) -> holding.feed()
                            .write(out)
                            .putSigned(holding.durableThrough())
                            .putBoolean(holding.whole())
                            .putVarint(holding.diskBytes()),
                    in -> new Holding(FeedId.read(in), in.getSigned(), in.getBoolean(), in.getVarint()))
            .list();

    /** The request says whether results are near a ceiling. */
    public static final Method<Boolean, NodeReport> ASK = new Method<>(
            "survey",
            Network.Lane.URGENT,
            Codec.BOOLEAN,
            new Codec<>(
                    (out, report) -> {
                        NodeRun.CODEC.write(out, report.run);
                        SIZE.write(out.putBoolean(report.warm), report.size);
                        CAUSES.write(out.putVarint(report.diskFreeBytes), report.stopped);
                        CAUSES.write(out, report.lacks);
                        NodeLoad.CODEC.write(out, report.load);
                        if (report.holdings != null) {
                            HOLDINGS.write(out, report.holdings);
                        }
                    },
                    in -> new NodeReport(
                            NodeRun.CODEC.read(in),
                            in.getBoolean(),
                            SIZE.read(in),
                            in.getVarint(),
                            CAUSES.read(in),
                            CAUSES.read(in),
                            NodeLoad.CODEC.read(in),
                            in.remaining() == 0 ? null : HOLDINGS.read(in))));

    /** The load comes first, so that a replica which says that it is whole has then been forced to disk, like the last resumption. */
    public static CompletableFuture<NodeReport> make(
            Platform platform,
            NodeRun run,
            boolean warm,
            Supplier<CompletableFuture<Boolean>> resumptionIsNoted,
            SortedMap<Long, String> stopped,
            SortedMap<Long, String> lacks,
            CompletableFuture<NodeLoad> load,
            Supplier<CompletableFuture<List<Holding>>> secureFeeds) {
        Loop loop = platform.mainLoop();
        long freeBytes = Math.max(0, platform.disk().freeBytes());
        CompletableFuture<NodeReport> full = Async.then(
                loop,
                load,
                measured -> Async.map(
                        loop,
                        Async.then(loop, resumptionIsNoted.get(), _ -> secureFeeds.get()),
                        held -> new NodeReport(
                                run, warm, NodeSize.of(platform), freeBytes, stopped, lacks, measured, held)));
        CompletableFuture<NodeReport> inTime = Async.within(loop, PATIENCE_MS, "the feeds", full);
        return Async.then(
                loop,
                load,
                measured -> Async.orElse(
                        inTime,
                        new NodeReport(run, warm, NodeSize.of(platform), freeBytes, stopped, lacks, measured, null)));
    }
}
