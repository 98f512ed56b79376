package io.surety.query.manifest;

import org.jspecify.annotations.Nullable;

/**
 * What a task promises.
 *
 * @param rankError 0 for exact
 */
public record Contract(
        double rankError, long ceilingMs, @Nullable Fallback fallback, int priority) {
    /** What a task may degrade to. */
    public record Fallback(double rankError, double minCoverage) {}
}
