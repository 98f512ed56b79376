package io.surety.stages.root;

import io.surety.dataflow.Quality;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.platform.Timings;
import io.surety.stages.shared.GatherCalls;
import io.surety.stages.shared.NodeServices;
import java.util.List;

/** How far the quickest control node has come with a gather that spans partitions, and where it failed. */
final class GatherProgress {

    private final NodeServices services;
    private final Loop loop;
    private final long taskId;
    private final Runnable onProgress;
    private Quality made = Quality.exact(Long.MIN_VALUE);
    private boolean asking;
    private String obstacle = "";

    GatherProgress(NodeServices services, Loop loop, long taskId, Runnable onProgress) {
        this.services = services;
        this.loop = loop;
        this.taskId = taskId;
        this.onProgress = onProgress;
    }

    /** The slide up to which the results are made. Asks for the rest of those whose rows are complete. */
    long advance(long decided, long rowsThrough) {
        made = made.after(decided);
        if (!asking && rowsThrough > made.through()) {
            asking = true;
            List<String> hosts = services.control().replicas(FeedId.results(taskId));
            GatherCalls.Request request = new GatherCalls.Request(taskId, made.through(), rowsThrough);
            Async.when(
                    loop,
                    services.links().rpc().askAny(hosts, 0, GatherCalls.GATHER, request),
                    answer -> {
                        made = made.then(answer.value());
                        obstacle = "";
                        answered();
                    },
                    refusal -> {
                        obstacle = ": " + refusal.detail();
                        loop.schedule(Timings.RETRY_MS, this::answered);
                    });
        }
        return Math.min(made.through(), rowsThrough);
    }

    Quality quality() {
        return made;
    }

    String waitingFor() {
        return "the partitions' rows to be merged" + obstacle;
    }

    private void answered() {
        asking = false;
        onProgress.run();
    }
}
