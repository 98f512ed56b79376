package io.surety.bench.check;

/**
 * One of Voltline's tasks, as far as the check needs to know it.
 *
 * @param windowSeconds of its global median
 * @param rankError of its declared quality
 * @param fallbackRankError the same as that if it has no fallback
 */
public record Task(
        String name, Shape shape, long windowSeconds, double rankError, double fallbackRankError, double minCoverage) {
    /** What its rows hold. */
    public enum Shape {
        OUTLIERS,
        MEDIAN_AND_COUNT,
        MEDIAN
    }

    public boolean exact() {
        return rankError == 0;
    }
}
