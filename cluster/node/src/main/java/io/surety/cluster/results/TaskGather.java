package io.surety.cluster.results;

import io.surety.cluster.services.FailedSlides;
import io.surety.cluster.services.GatherCalls;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.Summarised;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.Feed;
import io.surety.mesh.Waiters;
import io.surety.operators.graph.Grant;
import io.surety.operators.graph.Inputs;
import io.surety.operators.graph.Operator;
import io.surety.operators.graph.Output;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs a gather that spans partitions before each of its results is decided. So the ceiling covers it, and the header can
 * say whether it failed. Used on a subscriber loop.
 */
final class TaskGather implements Operator {
    private static final long RETRY_DELAY_MS = 25;

    private final NodeServices services;
    private final Loop loop;
    private final TaskEntry task;
    private final Runnable wake;
    private final Waiters waiters;
    private final Grant grant;
    private final List<FailedSlides> failures = new ArrayList<>();
    private final List<Summarised> summaries = new ArrayList<>();
    private final boolean passesOnSummaries;

    /** A root has had the results up to here. */
    private long taken = Long.MIN_VALUE;

    /** Failures and summaries are known in (decided, through]. */
    private long decided;

    private long through;

    /** Every partition has its rows up to here. */
    private long wanted;

    private @Nullable TaskRows rows;
    private boolean stopped;

    TaskGather(NodeServices services, Loop loop, TaskEntry task, Grant grant, Runnable wake) {
        this.services = services;
        this.loop = loop;
        this.task = task;
        this.wake = wake;
        this.waiters = new Waiters(loop);
        this.grant = grant;
        this.decided = task.start();
        this.through = decided;
        this.wanted = decided;
        this.passesOnSummaries = Upstream.isInner(task.name())
                && task.plan().gather().shown().stream()
                        .anyMatch(shown -> shown.readsPast(task.plan().globals().size()));
    }

    /** A copy that is behind goes straight to the newest decided result, to be ready for the next. */
    void keepUpWith(long newlyDecided) {
        decided = Math.max(decided, newlyDecided);
        failures.removeIf(run -> run.through() <= decided);
        summaries.removeIf(run -> run.through() <= decided);
        through = Math.max(through, task.resultThrough(decided) - 1);
        wanted = Math.max(wanted, decided);
    }

    CompletableFuture<GatherCalls.Gathered> gather(GatherCalls.Request request) {
        wanted = Math.max(wanted, request.through());
        long after = request.after();
        taken = Math.max(taken, after);
        wake.run();
        return waiters.await(Feed.WAIT_MS, "the result after slide " + after, () -> {
            if (stopped || after < decided) {
                throw SuretyException.unavailable("this node has moved on");
            }

            return through <= after
                    ? null
                    : new GatherCalls.Gathered(
                            through,
                            failures.stream()
                                    .filter(run -> run.through() > after)
                                    .toList(),
                            summaries.stream()
                                    .filter(run -> run.through() > after)
                                    .toList());
        });
    }

    @Override
    public boolean advance(Inputs in, Output out) {
        StreamEntry stream = services.control().map().stream(task.streamId()).orElse(null);
        if (stream == null) {
            return false;
        }
        rows = Objects.requireNonNullElseGet(rows, this::newRows);
        int surplus = summaries.size() - Summarised.MOST_AHEAD;
        boolean more = (surplus < 0 || summaries.get(surplus).through() <= taken) && merge(rows, stream);
        waiters.wake();
        return more;
    }

    @Override
    public long position() {
        return through;
    }

    @Override
    public long heapBytes() {
        return rows == null ? 0 : rows.heapBytes();
    }

    @Override
    public void stop() {
        stopped = true;
        rows = null;
        waiters.wake();
    }

    private TaskRows newRows() {
        TaskRows fresh = new TaskRows(new TaskFeeds(services, loop, task.id(), wake), task, HashRange.ALL);
        fresh.view().growOnlyIf(bytes -> grant.hold(fresh.heapBytes() + bytes));
        return fresh;
    }

    private boolean merge(TaskRows input, StreamEntry stream) {
        long windowEnd = task.resultAfter(through);
        List<PartitionEntry> owners = stream.ownersOf(windowEnd);
        try {
            if (windowEnd > wanted) {
                through = Math.max(through, wanted);
                input.readAhead(windowEnd);
            } else if (!owners.isEmpty() && input.read(windowEnd, owners, _ -> false)) {
                settle(input, windowEnd);
                return true;
            }
        } catch (SuretyException outOfReach) {
            loop.schedule(RETRY_DELAY_MS, wake);
        }
        return false;
    }

    private void settle(TaskRows input, long windowEnd) {
        String failure = input.view().settle(windowEnd, input.globalsAt(windowEnd), null);

        // With no rows, nothing differs until some come. That makes idle years cheap.
        through = Math.clamp(input.nextPossibleChange() - 1, windowEnd, wanted);
        if (failure != null) {
            new FailedSlides(task.resultThrough(windowEnd - 1), through, failure).appendTo(failures);
        }
        if (passesOnSummaries) {
            new Summarised(through, failure == null ? input.view().settledSummaries() : new TreeMap<>())
                    .appendTo(summaries);
        }
    }
}
