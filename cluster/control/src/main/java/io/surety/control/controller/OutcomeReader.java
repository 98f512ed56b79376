package io.surety.control.controller;

import io.surety.api.Outcome;
import io.surety.api.RecordReport.Incident;
import io.surety.api.Refusals;
import io.surety.control.ControlMachine;
import io.surety.control.DecidedRun;
import io.surety.control.ResultHeader;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.history.Periods;
import io.surety.operators.Globals;
import io.surety.storage.MissingSlidesException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Reads the outcomes of a task's decided results, as subscribers see them, in runs that each lie within an hour. */
final class OutcomeReader {
    private static final int MAX_CAUSE_CHARS = 300;

    private final TaskEntry task;
    private final ControlMachine machine;
    private final long oldestMs;
    private final List<Incident> runs = new ArrayList<>();
    private long through;

    OutcomeReader(ControlMachine machine, TaskEntry task, long after, long nowMs) {
        this.task = task;
        this.machine = machine;
        this.oldestMs = new Periods(nowMs).oldestMs();
        this.through = after;
    }

    /** The slide up to which it has read. */
    long through() {
        return through;
    }

    List<Incident> runs() {
        return runs;
    }

    /** Reads on towards a slide, for so many steps. False if it met slides that this node has yet to repair. */
    boolean read(long decided, int steps) {
        try {
            for (int step = 0; step < steps && through < decided; step++) {
                long first = task.resultAfter(through);
                through = first > decided ? decided : readRun(first);
            }
            return true;
        } catch (MissingSlidesException _) {
            return false;
        }
    }

    /** Takes the next result and, if its windows are empty, those like it that follow. Returns the last one's slide. */
    private long readRun(long first) {
        DecidedRun run = DecidedRun.from(machine, task, first);
        ResultHeader header = run.header();
        Globals values = run.globals();
        long last = run.last();
        if (header.ceilingMs() > 0) {
            long endMs = Math.max(oldestMs, (Math.floorDiv(first * 1000, Periods.HOUR_MS) + 1) * Periods.HOUR_MS);
            last = Math.min(last, endMs / 1000 - 1);
        }
        if (header.delayed(first)) {
            last = Math.min(last, Math.floorDiv(header.decidedAtMs() - header.ceilingMs() - 1, 1000));
        }
        last = task.resultThrough(last);
        String failure = header.failureAt(task.plan(), first, values);
        Outcome outcome = failure != null ? Outcome.FAILED : outcomeOf(header, values, first);
        // Under a manual clock a window_end is no time of day.
        add(new Incident(
                header.ceilingMs() > 0 ? first * 1000 : header.decidedAtMs(),
                header.ceilingMs() > 0 ? last * 1000 : header.decidedAtMs(),
                outcome.wireName(),
                task.schedule().countEnds(first - 1, last),
                outcome == Outcome.KEPT
                        ? ""
                        : Refusals.oneLine(Objects.requireNonNullElse(failure, header.shownCause()), MAX_CAUSE_CHARS)));
        return last;
    }

    private static Outcome outcomeOf(ResultHeader header, Globals values, long windowEnd) {
        if (header.delayed(windowEnd)) {
            return Outcome.DELAYED;
        }
        return header.degraded(values) ? Outcome.DEGRADED : Outcome.KEPT;
    }

    private void add(Incident run) {
        Incident before = runs.isEmpty() ? null : runs.getLast();
        if (before != null
                && before.what().equals(run.what())
                && before.cause().equals(run.cause())
                && Math.floorDiv(before.fromMs(), Periods.HOUR_MS) == Math.floorDiv(run.untilMs(), Periods.HOUR_MS)) {
            runs.set(
                    runs.size() - 1,
                    new Incident(
                            before.fromMs(), run.untilMs(), run.what(), before.count() + run.count(), run.cause()));
        } else {
            runs.add(run);
        }
    }
}
