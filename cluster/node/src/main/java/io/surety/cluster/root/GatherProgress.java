package io.surety.cluster.root;

import io.surety.cluster.services.FailedSlides;
import io.surety.cluster.services.GatherCalls;
import io.surety.cluster.services.NodeServices;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.List;

/** How far the quickest control node has come with a gather that spans partitions, and where it failed. */
final class GatherProgress {
    private static final long RETRY_DELAY_MS = 25;

    private final NodeServices services;
    private final Loop loop;
    private final long taskId;
    private final Runnable onProgress;
    private final List<FailedSlides> failures = new ArrayList<>();
    private long through = Long.MIN_VALUE;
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
        through = Math.max(through, decided);
        failures.removeIf(run -> run.through() <= decided);
        if (!asking && rowsThrough > through) {
            asking = true;
            List<String> hosts = services.control().map().computingOf(FeedId.results(taskId));
            GatherCalls.Request request = new GatherCalls.Request(taskId, through, rowsThrough);
            Async.when(
                    loop,
                    services.links().rpc().askAny(hosts, 0, GatherCalls.GATHER, request),
                    answer -> {
                        through = answer.value().through();
                        answer.value().failures().forEach(run -> run.appendTo(failures));
                        obstacle = "";
                        answered();
                    },
                    refusal -> {
                        obstacle = ": " + refusal.detail();
                        loop.schedule(RETRY_DELAY_MS, this::answered);
                    });
        }
        return Math.min(through, rowsThrough);
    }

    List<FailedSlides> failures() {
        return failures;
    }

    String waitingFor() {
        return "the partitions' rows to be merged" + obstacle;
    }

    private void answered() {
        asking = false;
        onProgress.run();
    }
}
