package io.surety.operators.keyed;

import io.surety.operators.Globals;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import io.surety.storage.block.BlockSource;

/**
 * One task's operators at one partition. They turn blocks and globals into the changes of the partition's rows, whose
 * bytes depend only on the slide, never on where the operators started. A {@link MissingSlidesException} leaves them
 * consistent, to be tried again.
 */
public final class KeyedOperators {
    /**
     * Starts with nothing loaded.
     *
     * @param origin blocks up to this slide count as empty, and are never read
     * @param firstResult the task's first window_end; there are no rows before it
     * @param position the slide after which changes are wanted
     * @param globals the globals of the last result at or before {@code position}
     */
    public KeyedOperators(
            QueryPlan plan, BlockSource blocks, long origin, long firstResult, long position, Globals globals) {
        throw new UnsupportedOperationException();
    }

    /**
     * Does a few milliseconds of work, and returns the changes for as many slides as that finished, perhaps none.
     *
     * @param globals encoded {@link Globals} for closed slides, starting where the last returned span ended
     */
    public Span advance(Span globals) {
        throw new UnsupportedOperationException();
    }

    /** Does a few milliseconds of work that will make later slides quick, and says whether more is waiting. */
    public boolean prepare() {
        throw new UnsupportedOperationException();
    }

    /** The slide from which a reader replays changes to have the rows at {@code windowEnd}. It needs none before it. */
    public static long baseOf(QueryPlan plan, long firstResult, long windowEnd) {
        throw new UnsupportedOperationException();
    }
}
