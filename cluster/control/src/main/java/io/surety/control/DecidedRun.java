package io.surety.control;

import io.surety.control.catalog.Graph;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.operators.Globals;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A decided result and, if its windows are empty, those like it that follow, up to the slide {@code last}. */
public record DecidedRun(long first, long last, ResultHeader header, Globals globals) {
    /** Why a revision fails at its newest result, or at all that are to come. An alert that has yet to take over is judged by its query. */
    public static @Nullable String newestFailureOf(ControlMachine machine, TaskEntry revision) {
        if (revision.plan().fault() != null || revision.first() == null) {
            return revision.plan().fault();
        }
        TaskEntry task = revision.warmsUp() && revision.definition().alert() != null
                ? new Graph(machine.state().map()).tasksRead(revision).getFirst()
                : revision;
        long newest = task.resultThrough(machine.decidedThrough(FeedId.results(task.id())));
        try {
            if (newest <= task.start()) {
                return null;
            }
            DecidedRun run = from(machine, task, newest);
            return run.header.failureAt(task.plan(), newest, run.globals);
        } catch (MissingSlidesException underRepair) {
            return null;
        }
    }

    /** Throws {@link MissingSlidesException} if this node has yet to repair it, or no longer retains it */
    public static DecidedRun from(ControlMachine machine, TaskEntry task, long first) {
        SlideLog headers = machine.feed(FeedId.results(task.id())).log();
        SlideLog globals = machine.feed(FeedId.globals(task.id())).log();
        // A header stands at the last slide of its run.
        long headerAt = headers.nextItem(first - 1);
        if (headers.heldThrough(first - 1) < headerAt) {
            throw new MissingSlidesException("the header of slide " + first + " is missing");
        }
        ResultHeader header = ResultHeader.decode(Objects.requireNonNull(headers.get(headerAt)));
        byte[] encoded = globals.get(first);
        return encoded != null
                ? new DecidedRun(first, first, header, Globals.decode(encoded))
                : new DecidedRun(
                        first,
                        Math.min(headerAt, Math.min(globals.nextItem(first) - 1, globals.heldThrough(first))),
                        header,
                        Globals.ofEmptyWindows(task.plan()));
    }
}
