package io.surety.cluster.root;

import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.control.ResultHeader;
import io.surety.cluster.net.ClusterClock;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;

/** Holds results against their contract: the one place that says whether a result is on time, and if not, why. */
final class Labeller {
    private final ClusterClock clock;
    private final long startedAtMs;

    /** Globals up to this slide came after their ceiling. */
    private long lateGlobalsThrough = Long.MIN_VALUE;

    private int lastPartition;

    Labeller(ClusterClock clock) {
        this.clock = clock;
        this.startedAtMs = clock.nowMs();
    }

    void noteGlobals(TaskEntry task, Span globals) {
        long overdue =
                Math.floorDiv(clock.nowMs() - 1 - task.definition().contract().ceilingMs(), 1000);
        if (overdue > globals.after()) {
            lateGlobalsThrough = Math.min(overdue, globals.through());
        }
    }

    void noteRows(int partition) {
        lastPartition = partition;
    }

    /** The headers of the results in (after, through], decided now: one for each contract that governs some. */
    Span label(StreamEntry stream, TaskEntry task, long after, long through) {
        long nowMs = clock.nowMs();
        List<Span.Item> headers = new ArrayList<>();
        long done = after;
        while (done < through) {
            TaskEntry.EarlierContract terms = task.contractAt(done + 1);
            long ceilingMs = stream.definition().wallClock() ? terms.contract().ceilingMs() : 0;
            long first = task.resultAfter(done);
            boolean delayed = new ResultHeader(nowMs, ceilingMs, "").delayed(first);
            done = Math.min(through, terms.through());
            headers.add(new Span.Item(
                    done,
                    new ResultHeader(nowMs, ceilingMs, delayed ? cause(stream, task, first, ceilingMs) : "").encode()));
        }
        return new Span(after, through, headers);
    }

    private String cause(StreamEntry stream, TaskEntry task, long windowEnd, long ceilingMs) {
        if (ceilingMs <= stream.schema().latenessMs()) {
            return "waited for the slide to close";
        }
        if (startedAtMs > windowEnd * 1000 + stream.schema().latenessMs()) {
            return "the controller changed over, or the task had only just started";
        }
        if (windowEnd <= lateGlobalsThrough || task.plan().keyed() == null) {
            return "waited for the partitions to close and count the slide";
        }
        return "waited for the rows of partition " + lastPartition;
    }
}
