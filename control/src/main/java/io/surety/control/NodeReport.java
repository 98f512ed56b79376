package io.surety.control;

import io.surety.control.history.NodeRun;
import io.surety.dataflow.feed.FeedStore;
import io.surety.dataflow.feed.Holding;
import io.surety.dataflow.load.NodeLoad;
import io.surety.mesh.Async;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Timings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One node's part of a survey.
 *
 * @param holdings null if it could not force its feeds in time
 */
public record NodeReport(
        NodeRun run, NodeLoad load, @Nullable List<Holding> holdings) {

    /** The request says whether results are near a ceiling. */
    public static final Method<Boolean, NodeReport> ASK = new Method<>("survey", Network.Lane.URGENT) {};

    /** The load comes first, so that a replica which says that it is whole has then been forced to disk. */
    public static CompletableFuture<NodeReport> make(
            Loop loop, NodeRun run, CompletableFuture<NodeLoad> load, FeedStore feeds) {
        CompletableFuture<NodeReport> full = Async.then(
                loop, load, measured -> Async.map(loop, feeds.secure(), held -> new NodeReport(run, measured, held)));
        CompletableFuture<NodeReport> inTime = Async.within(loop, Timings.NODE_REPORT_MS, "the feeds", full);
        return Async.then(loop, load, measured -> Async.orElse(inTime, new NodeReport(run, measured, null)));
    }
}
