package io.surety.sql.lower;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Stage;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregate.Kind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Aggregates whose groups span partitions, split in two. A partition's row holds the keys, the value groups, and the
 * partial aggregates; {@code merge} aggregates those rows.
 */
record Partials(List<Expression> valueGroups, List<WindowAggregate> partial, List<Stage.Aggregate> merge) {
    /** @param isPartitionKey whether a value is the stream's first key column, which no two partitions share */
    static Partials split(int keyCount, List<WindowAggregate> aggregates, Predicate<Expression> isPartitionKey) {
        Predicate<WindowAggregate> countsPartitionKeys = whole -> whole.kind() == Kind.COUNT_DISTINCT
                && isPartitionKey.test(Objects.requireNonNull(whole.measure().value()));
        // Once a partition's rows are divided by some value, several of them may count the same key.
        boolean byValue =
                aggregates.stream().anyMatch(countsPartitionKeys.negate().and(Partials::hasNoPartialAnswer));
        Predicate<WindowAggregate> needsValues = whole -> byValue && hasNoPartialAnswer(whole);
        List<Expression> valueGroups = new ArrayList<>();
        aggregates.stream().filter(needsValues).forEach(whole -> Wanted.place(valueGroups, argument(whole)));

        int first = keyCount + valueGroups.size();
        List<WindowAggregate> partial = new ArrayList<>();
        List<Stage.Aggregate> merge = new ArrayList<>();
        for (WindowAggregate whole : aggregates) {
            if (needsValues.test(whole)) {
                // Without a count, a value's row changes only when the value comes or goes.
                int copies = whole.kind() == Kind.COUNT_DISTINCT
                        ? -1
                        : first + Wanted.place(partial, WindowAggregate.COUNT_ALL);
                merge.add(overColumn(whole, keyCount + valueGroups.indexOf(argument(whole)), copies));
            } else if (countsPartitionKeys.test(whole)) {
                merge.add(new Stage.Aggregate(
                        Kind.SUM, first + Wanted.place(partial, whole), -1, BigDecimal.ZERO, whole.type()));
            } else if (whole.kind().selects()) {
                merge.add(overColumn(whole, first + Wanted.place(partial, whole), -1));
            } else {
                int column = first + Wanted.place(partial, part(whole, 1));
                for (int part = 2; part <= whole.kind().parts(); part++) {
                    Wanted.place(partial, part(whole, part));
                }
                merge.add(new Stage.Aggregate(
                        whole.kind(), column, -1, whole.quantile(), whole.type(), whole.argumentType(), 0, true));
            }
        }
        return new Partials(valueGroups, partial, merge);
    }

    /** A rounded partial sum of DOUBLEs would make the total depend on the partitioning. */
    static boolean hasNoPartialAnswer(WindowAggregate aggregate) {
        return switch (aggregate.kind()) {
            case COUNT, MIN, MAX -> false;
            default -> aggregate.kind().parts() == 0 || aggregate.argumentType().equals(ColumnType.DOUBLE);
        };
    }

    private static WindowAggregate part(WindowAggregate whole, int part) {
        return new WindowAggregate(whole.kind(), whole.measure(), whole.quantile(), null, ColumnType.BIGINT, part);
    }

    /** What an aggregate takes from a row: null where its filter leaves the row out. */
    static Expression argument(WindowAggregate aggregate) {
        Measure measure = aggregate.measure();
        Expression one = Expression.Literal.of(1, ColumnType.BIGINT);
        return Expression.when(measure.filter(), Objects.requireNonNullElse(measure.value(), one));
    }

    static WindowAggregate withArgument(WindowAggregate aggregate, Expression argument) {
        return new WindowAggregate(
                aggregate.kind(), new Measure(argument, null), aggregate.quantile(), null, aggregate.type());
    }

    static Stage.Aggregate overColumn(WindowAggregate aggregate, int column, int weightColumn) {
        return new Stage.Aggregate(
                aggregate.kind().selects() ? Kind.QUANTILE : aggregate.kind(),
                column,
                weightColumn,
                quantile(aggregate),
                aggregate.type(),
                aggregate.argumentType(),
                aggregate.part(),
                false);
    }

    static BigDecimal quantile(WindowAggregate aggregate) {
        return aggregate.kind() == Kind.MAX ? BigDecimal.ONE : aggregate.quantile();
    }
}
