package io.surety.cluster.catalog;

import io.surety.operators.counts.ValueRange;
import io.surety.query.plan.Measure;
import java.util.List;

/**
 * The value-range counts of one measure of a stream, shared by every task that aggregates it.
 *
 * @param start the rings hold the slides after this one
 */
public record CountsEntry(long id, Measure measure, long start, List<Range> ranges) {
    /** A range of values and its owners. */
    public record Range(ValueRange values, Placement placement) {}

    public CountsEntry withRanges(List<Range> newRanges) {
        return new CountsEntry(id, measure, start, newRanges);
    }
}
