package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.surety.operators.counts.ValueRange;
import io.surety.query.plan.Measure;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The value-range counts of one measure of a stream, shared by every task that aggregates it. Boundaries move from one
 * slide to the next, and each range keeps what it was given before.
 *
 * @param start the rings hold the slides after this one
 * @param ranges with the newest boundaries
 * @param movedAfter the newest boundaries hold for the slides after this one
 * @param earlier the boundaries before those, oldest first, as far back as a ring may still be computed
 * @param addedAfter by range: it has no share in the slides up to this one
 * @param standing the highest among its readers
 * @param last the last slide that they need; null if one goes on for ever
 */
public record CountsEntry(
        long id,
        Measure measure,
        long start,
        List<Range> ranges,
        long movedAfter,
        List<Layout> earlier,
        List<Long> addedAfter,
        Standing standing,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long last) {

    public CountsEntry {
        standing = Objects.requireNonNullElse(standing, Standing.SETTLED);
    }

    /**
     * A range of values and its owners.
     *
     * @param version of the control state that made it; null if an earlier release did
     */
    public record Range(
            ValueRange values,
            Placement placement,
            @Nullable Long version) {
        public Range withValues(ValueRange newValues) {
            return new Range(newValues, placement, version);
        }
    }

    /** The boundaries of the slides (after, through]. No two layouts start at the same slide. */
    public record Layout(long after, long through, List<ValueRange> values) {}

    public static CountsEntry of(long id, Measure measure, long start, List<Range> ranges) {
        return new CountsEntry(
                id,
                measure,
                start,
                ranges,
                start,
                List.of(),
                Collections.nCopies(ranges.size(), start),
                Standing.SETTLED,
                null);
    }

    public CountsEntry withRanges(List<Range> newRanges) {
        return new CountsEntry(id, measure, start, newRanges, movedAfter, earlier, addedAfter, standing, last);
    }

    /** For a measure that gives the same values. */
    public CountsEntry withMeasure(Measure same) {
        return new CountsEntry(id, same, start, ranges, movedAfter, earlier, addedAfter, standing, last);
    }

    /** With the highest standing among its tasks and their last slide, or Long.MAX_VALUE for none. */
    public CountsEntry neededAs(Standing highest, long end) {
        return new CountsEntry(
                id,
                measure,
                start,
                ranges,
                movedAfter,
                earlier,
                addedAfter,
                highest,
                end == Long.MAX_VALUE ? null : end);
    }

    /** Long.MAX_VALUE if it is needed for ever. */
    public long end() {
        return Objects.requireNonNullElse(last, Long.MAX_VALUE);
    }

    public List<ValueRange> boundaries() {
        return ranges.stream().map(Range::values).toList();
    }

    /** Empty if forgotten. It can still change for a slide past {@link ControlState#settledThrough}. */
    public Optional<Layout> layoutAt(long slide) {
        return slide > movedAfter
                ? Optional.of(new Layout(movedAfter, Long.MAX_VALUE, boundaries()))
                : earlier.stream()
                        .filter(layout -> layout.after < slide && slide <= layout.through)
                        .findFirst();
    }

    /** Whether one layout is known to hold for a whole window, so that the ranges' readings are in value order. */
    public boolean isOrdered(long windowEnd, long seconds) {
        long after = windowEnd > movedAfter
                ? movedAfter
                : layoutAt(windowEnd).map(Layout::after).orElse(Long.MAX_VALUE);
        return after <= Math.max(start, windowEnd - seconds);
    }

    /** With other boundaries, and perhaps more ranges, past a slide. Layouts up to the safe mark are forgotten. */
    public CountsEntry moved(long after, List<Range> newRanges, long safe) {
        List<Layout> kept = Stream.concat(earlier.stream(), Stream.of(new Layout(movedAfter, after, boundaries())))
                .filter(layout -> layout.through > safe)
                .toList();
        List<Long> added = IntStream.range(0, newRanges.size())
                .mapToObj(range -> range < ranges.size() ? addedAfter.get(range) : Long.valueOf(after))
                .toList();
        return new CountsEntry(id, measure, start, newRanges, after, kept, added, standing, last);
    }
}
