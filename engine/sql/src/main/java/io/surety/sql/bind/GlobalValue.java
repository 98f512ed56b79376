package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.WindowAggregate;
import org.jspecify.annotations.Nullable;

/**
 * What a bound {@link Expression.Global} stands for: one aggregate of a grouping that has no keys.
 *
 * @param guard the guard of the grouped relation
 */
public record GlobalValue(Source.Groups groups, @Nullable Expression guard, int aggregate) {
    /** Whether value-range counts answer it. Otherwise it summarises rows, and only their reader knows it. */
    public boolean fromCounts() {
        return groups.input() instanceof Source.Readings
                && groups.frame().calendar() == null
                && canBeCounted(groups.aggregates().get(aggregate));
    }

    static boolean canBeCounted(WindowAggregate aggregate) {
        return switch (aggregate.kind()) {
            case COUNT, SUM, AVG, MIN, MAX, QUANTILE ->
                !aggregate.argumentType().equals(ColumnType.DOUBLE);
            default -> false;
        };
    }
}
