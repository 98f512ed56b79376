package io.surety.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;

/**
 * The labels of a task's results for the 60 seconds that end with its newest.
 *
 * @param ceilingMs that of the newest; 0 where ceilings do not apply, and the delays are then 0 too
 * @param delayMs from the newest result's window_end to its decision
 * @param failed those at which the query failed
 * @param withGap those whose windows lack readings that a restore gave up
 * @param withDoubts those whose labels list doubts
 * @param cause why the last delayed one was so, or else the last degraded one; empty if there is none
 */
public record Achieved(
        int results,
        int approximate,
        int degraded,
        int delayed,
        int failed,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int withGap,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int withDoubts,
        double maxRankError,
        double minCoverage,
        long ceilingMs,
        long delayMs,
        long maxDelayMs,
        String cause) {
    public static final long SPAN_SECONDS = 60;

    public Achieved withCause(String other) {
        return new Achieved(
                results,
                approximate,
                degraded,
                delayed,
                failed,
                withGap,
                withDoubts,
                maxRankError,
                minCoverage,
                ceilingMs,
                delayMs,
                maxDelayMs,
                other);
    }
}
