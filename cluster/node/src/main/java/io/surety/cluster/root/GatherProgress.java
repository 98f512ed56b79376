package io.surety.cluster.root;

import io.surety.cluster.services.FailedSlides;
import io.surety.cluster.services.GatherCalls;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.Summarised;
import io.surety.control.InputFlaw;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** How far the quickest control node has come with a gather that spans partitions, and where it failed. */
final class GatherProgress {
    private static final long RETRY_DELAY_MS = 25;

    private final NodeServices services;
    private final Loop loop;
    private final long taskId;
    private final Runnable onProgress;
    private final List<FailedSlides> failures = new ArrayList<>();
    private final List<Summarised> summaries = new ArrayList<>();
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
        summaries.removeIf(run -> run.through() <= decided);
        if (!asking && rowsThrough > through && summaries.size() < Summarised.MOST_AHEAD) {
            asking = true;
            List<String> hosts = services.control().map().computingOf(FeedId.results(taskId));
            GatherCalls.Request request = new GatherCalls.Request(taskId, through, rowsThrough);
            Async.when(
                    loop,
                    services.links().rpc().askAny(hosts, 0, GatherCalls.GATHER, request),
                    answer -> {
                        through = answer.value().through();
                        answer.value().failures().forEach(run -> run.appendTo(failures));
                        answer.value().summaries().forEach(run -> run.appendTo(summaries));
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

    /** The last slide up to a limit whose result has the same summaries as this one. */
    long alikeThrough(long windowEnd, long limit) {
        return runOf(windowEnd).map(run -> Math.min(limit, run.through())).orElse(limit);
    }

    /** What a header notes of them, if its run begins with this result. */
    Stream<InputFlaw> summariesAt(long windowEnd, long through) {
        return runOf(windowEnd).stream()
                .flatMap(run -> run.globals().entrySet().stream())
                .map(global -> new InputFlaw("", new InputFlaw.Global(global.getKey(), global.getValue()), through));
    }

    private Optional<Summarised> runOf(long windowEnd) {
        return summaries.stream().filter(run -> run.through() >= windowEnd).findFirst();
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
