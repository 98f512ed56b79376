package io.surety.cluster.contract;

import io.surety.api.Achieved;
import io.surety.control.ControlMachine;
import io.surety.control.DecidedRun;
import io.surety.control.ResultHeader;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.TaskEntry;
import io.surety.operators.Globals;
import io.surety.storage.MissingSlidesException;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sums up a task's newest labels from what was decided, so it costs nothing unasked and outlives a change of controller. */
public final class RecentLabels {
    private final ControlMachine machine;
    private final NavigableMap<Long, Sum> byResult = new TreeMap<>();

    /** Some results' labels, and why the query fails at the newest, if it does. */
    public record Sum(Achieved achieved, @Nullable String failure) {
        private static Sum of(TaskEntry task, DecidedRun run, Backups backups) {
            ResultHeader header = run.header();
            Globals globals = run.globals();
            String failure = header.failureAt(task.plan(), run.first(), globals);
            boolean delayed = header.delayed(run.first());
            long tookMs = header.ceilingMs() == 0 ? 0 : header.decidedAtMs() - run.first() * 1000;
            return new Sum(
                    new Achieved(
                            1,
                            header.exact(globals) ? 0 : 1,
                            header.degraded(globals) ? 1 : 0,
                            delayed ? 1 : 0,
                            failure == null ? 0 : 1,
                            header.gaps(backups.gapsIn(task, run.first())).isEmpty() ? 0 : 1,
                            header.doubts().isEmpty() ? 0 : 1,
                            globals.rankError(),
                            header.coverage().share(),
                            header.ceilingMs(),
                            tookMs,
                            Math.max(0, tookMs),
                            delayed || header.degraded(globals) ? header.shownCause() : ""),
                    failure);
        }

        private Sum plusOlder(Sum other) {
            Achieved older = other.achieved;
            // A task with any delayed result is shown as delayed, so that one's cause goes before a newer degraded
            // one's.
            boolean olderCause = achieved.delayed() == 0
                    && (older.delayed() > 0 || achieved.cause().isEmpty());
            return new Sum(
                    new Achieved(
                            achieved.results() + older.results(),
                            achieved.approximate() + older.approximate(),
                            achieved.degraded() + older.degraded(),
                            achieved.delayed() + older.delayed(),
                            achieved.failed() + older.failed(),
                            achieved.withGap() + older.withGap(),
                            achieved.withDoubts() + older.withDoubts(),
                            Math.max(achieved.maxRankError(), older.maxRankError()),
                            Math.min(achieved.minCoverage(), older.minCoverage()),
                            achieved.ceilingMs(),
                            achieved.delayMs(),
                            Math.max(achieved.maxDelayMs(), older.maxDelayMs()),
                            olderCause ? older.cause() : achieved.cause()),
                    failure);
        }
    }

    public RecentLabels(ControlMachine machine) {
        this.machine = machine;
    }

    /** Null while this node's copy of the newest result is under repair. */
    @Nullable
    public Sum upTo(TaskEntry task, long newest) {
        var _ = read(task, newest, Integer.MAX_VALUE);
        return byResult.containsKey(newest)
                ? byResult.descendingMap().values().stream()
                        .reduce(Sum::plusOlder)
                        .orElseThrow()
                : null;
    }

    /** Reads so many of the labels that it lacks, and says whether more are left. */
    public boolean read(TaskEntry task, long newest, int most) {
        long after = Math.max(Math.max(task.start(), task.shownAfter()), newest - Achieved.SPAN_SECONDS);
        byResult.headMap(after, true).clear();
        int left = most;
        Backups backups = machine.state().map().backups();
        try {
            for (long end = newest; end > after; end = task.schedule().endBefore(end)) {
                if (!byResult.containsKey(end)) {
                    if (left-- == 0) {
                        return true;
                    }
                    byResult.put(end, Sum.of(task, DecidedRun.from(machine, task, end), backups));
                }
            }
        } catch (MissingSlidesException _) {
            // Older results are no longer retained, or are under repair.
        }
        return false;
    }
}
