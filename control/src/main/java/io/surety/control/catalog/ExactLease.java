package io.surety.control.catalog;

import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.query.manifest.Contract;

/**
 * The control group's promise, made in advance, that a live task's next globals will be the exact ones. Those depend on
 * closed slides alone, so any root may hand them out before they are committed. The promise runs from the committed mark,
 * so it rests on no clock.
 */
public final class ExactLease {
    /** Three surveys, each of which renews it. */
    private static final long SLIDES = 6;

    private ExactLease() {}

    /** The end of the run of slides past {@code after} that is promised to be exact; {@code after} if there is none. */
    public static long through(ControlState.StartedTask task, StreamEntry stream, long after) {
        long end = stream.definition().wallClock() ? end(task.globals()) : after;
        long through = after;
        while (through < end && isExact(task.entry().contractAt(through + 1).contract())) {
            through++;
        }
        return through;
    }

    /** The last slide that must keep a task's present contract, if it is to have another. */
    static long binds(Draft draft, TaskEntry task, Contract next) {
        return isExact(next) ? Long.MIN_VALUE : end(draft.markOf(FeedId.globals(task.id())));
    }

    private static long end(Mark globals) {
        return globals.safe() + SLIDES;
    }

    private static boolean isExact(Contract contract) {
        return contract.rankError() == 0 && contract.fallback() == null;
    }
}
