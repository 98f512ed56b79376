package io.surety.query.plan;

import io.surety.protocol.ColumnType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups one partition's readings in a window. A group has a row while it has a reading that passes {@code where}, or an
 * INTEGRAL that is not null. The row holds the key columns, then the value groups, then the aggregates.
 *
 * @param keyPositions the key columns to group by, as ascending positions in the stream's key; any subset of it
 * @param valueGroups exact numbers or texts, perhaps null, that are taken from each reading and grouped by as well. Empty,
 *     except where the groups of a quantile or a distinct count span partitions: each partition then publishes its values,
 *     and there are no QUANTILE or QUANTILE_EXCEEDS aggregates.
 */
public record WindowAggregation(
        long windowSeconds,
        @Nullable Expression where,
        List<Integer> keyPositions,
        List<Expression> valueGroups,
        List<WindowAggregate> aggregates) {
    /** How many slides before the window its aggregates read. */
    public long lookBackSeconds() {
        long gapMs = 0;
        for (WindowAggregate aggregate : aggregates) {
            gapMs = Math.max(gapMs, aggregate.gapMs());
        }
        return Math.ceilDiv(gapMs, 1000);
    }

    /** Whether a row's COUNT(*) may be 0. */
    public boolean keepsRows() {
        return aggregates.stream().anyMatch(aggregate -> aggregate.kind().keepsRows());
    }

    /** What a value index holds for one of its aggregates' measures. */
    public Measure indexed(Measure measure) {
        return new Measure(measure.value(), Expression.both(where, measure.filter()));
    }

    public Stream<Measure> indexedMeasures() {
        return aggregates.stream()
                .filter(aggregate -> aggregate.kind() == WindowAggregate.Kind.QUANTILE_EXCEEDS)
                .map(aggregate -> indexed(aggregate.measure()));
    }

    /** Whether 0.3.0 may have given it another task's value index. It named them by a form in which texts were not quoted. */
    public boolean indexesByText() {
        return indexedMeasures()
                .flatMap(measure ->
                        Stream.concat(Stream.ofNullable(measure.value()), Stream.ofNullable(measure.filter())))
                .anyMatch(value -> value.contains(part -> part.type().equals(ColumnType.VARCHAR)));
    }
}
