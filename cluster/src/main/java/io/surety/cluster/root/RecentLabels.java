package io.surety.cluster.root;

import io.surety.api.Achieved;
import io.surety.control.ControlMachine;
import io.surety.control.DecidedRun;
import io.surety.control.ResultHeader;
import io.surety.control.catalog.TaskEntry;
import io.surety.operators.Globals;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.MissingSlidesException;
import org.jspecify.annotations.Nullable;

/** Sums up a task's newest labels from what was decided, so it costs nothing unasked and outlives a change of controller. */
final class RecentLabels {
    private static final long SPAN_SECONDS = 60;

    private int results;
    private int approximate;
    private int degraded;
    private int delayed;
    private int failed;
    private double maxRankError;
    private double minCoverage = 1;
    private long ceilingMs;
    private long delayMs;
    private long maxDelayMs;
    private String cause = "";
    private @Nullable String failure;

    /** A task's newest labels, and why its query fails at the newest result, if it does. */
    record Sum(Achieved achieved, @Nullable String failure) {}

    private RecentLabels() {}

    /** Null while this node's copy of the newest result is under repair. */
    static @Nullable Sum of(ControlMachine machine, TaskEntry task, long newest) {

        RecentLabels sum = new RecentLabels();
        long after = Math.max(task.start(), newest - SPAN_SECONDS);
        try {
            for (long end = newest; end > after; end -= task.plan().slideSeconds()) {
                DecidedRun run = DecidedRun.from(machine, task, end);
                sum.addOlder(task.plan(), end, run.header(), run.globals());
            }
        } catch (MissingSlidesException _) {
            // Older results are no longer retained, or are under repair.
        }
        return sum.results == 0 ? null : new Sum(sum.total(), sum.failure);
    }

    private void addOlder(QueryPlan plan, long windowEnd, ResultHeader header, Globals globals) {
        String failsWith = header.failureAt(plan, windowEnd, globals);
        long tookMs = header.ceilingMs() == 0 ? 0 : header.decidedAtMs() - windowEnd * 1000;
        if (results++ == 0) {
            ceilingMs = header.ceilingMs();
            delayMs = tookMs;
            failure = failsWith;
        }
        failed += failsWith == null ? 0 : 1;
        approximate += header.exact(globals) ? 0 : 1;
        degraded += header.degraded(globals) ? 1 : 0;
        delayed += header.delayed(windowEnd) ? 1 : 0;
        maxRankError = Math.max(maxRankError, globals.rankError());
        minCoverage = Math.min(minCoverage, header.coverage().share());
        maxDelayMs = Math.max(maxDelayMs, tookMs);
        // A task with any delayed result is shown as delayed, so that one's cause goes before a newer degraded one's.
        if (header.delayed(windowEnd) ? delayed == 1 : cause.isEmpty() && header.degraded(globals)) {
            cause = header.shownCause();
        }
    }

    private Achieved total() {
        return new Achieved(
                results,
                approximate,
                degraded,
                delayed,
                failed,
                maxRankError,
                minCoverage,
                ceilingMs,
                delayMs,
                maxDelayMs,
                cause);
    }
}
