package io.surety.operators.early;

import io.surety.operators.EarlyGlobals;
import io.surety.operators.Globals;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.block.KeyCensus;
import org.jspecify.annotations.Nullable;

/**
 * A result that a task's root has decided, or is weighing.
 *
 * @param asOf see {@link io.surety.operators.EarlyGlobals}; {@link #WHOLE} if it has every home's rows
 */
public record Proposal(long windowEnd, Globals globals, long asOf) {
    public static final long WHOLE = Long.MAX_VALUE;

    /**
     * What a partition would show in it.
     *
     * @param silentRows the last known rows of the homes that it withholds
     * @param early whether it withholds any home that is silent, or has yet to be heard of
     * @param closed whether the slide has closed for good, so that it need not
     * @param doubtful whether the query fails, perhaps only for want of the silent homes' readings
     */
    public record Outcome(
            long rows,
            long silentRows,
            KeyCensus keys,
            long slideReadings,
            boolean early,
            boolean closed,
            boolean doubtful) {}

    /** From decided globals, which are absent if the windows are empty. */
    public static Proposal decided(QueryPlan plan, long windowEnd, byte @Nullable [] globals) {
        EarlyGlobals early = globals == null ? null : EarlyGlobals.decode(globals);
        return early != null
                ? new Proposal(windowEnd, early.globals(), early.asOf())
                : new Proposal(
                        windowEnd, globals == null ? Globals.ofEmptyWindows(plan) : Globals.decode(globals), WHOLE);
    }

    public boolean isWhole() {
        return asOf == WHOLE;
    }
}
