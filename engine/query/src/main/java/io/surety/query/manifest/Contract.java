package io.surety.query.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;

/**
 * What a task promises.
 *
 * @param rankError 0 for exact
 * @param inherits whether it accepts any error and coverage of the tasks that it reads
 */
public record Contract(
        double rankError,
        long ceilingMs,
        @Nullable Fallback fallback,
        int priority,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean inherits) {
    public Contract(double rankError, long ceilingMs, @Nullable Fallback fallback, int priority) {
        this(rankError, ceilingMs, fallback, priority, false);
    }

    /** Whether it allows a result that is less than exact, though all that the task reads is exact. */
    public boolean allowsApproximation() {
        return rankError > 0 || (fallback != null && (fallback.rankError > 0 || fallback.minCoverage < 1));
    }

    /** What a task may degrade to. */
    public record Fallback(double rankError, double minCoverage) {}
}
