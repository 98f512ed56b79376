package io.surety.bench.check;

import java.util.OptionalLong;

/**
 * A result without its outlier rows.
 *
 * @param median the global one in milliwatts, if the result gave one
 * @param count of the window's readings, if the result gave one
 */
public record Answer(long windowEnd, Label label, long slideReadings, OptionalLong median, OptionalLong count) {
    /** The quality that a result claims. */
    public record Label(
            boolean exact, double rankError, boolean complete, double coverage, boolean degraded, boolean delayed) {}
}
