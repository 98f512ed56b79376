package io.surety.sql.lower;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Stage;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregate.Kind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Aggregates whose groups span partitions, split in two. A partition's row holds the keys, the value groups, and the
 * partial aggregates; {@code merge} aggregates those rows.
 */
record Partials(List<Expression> valueGroups, List<WindowAggregate> partial, List<Stage.Aggregate> merge) {
    static Partials split(int keyCount, List<WindowAggregate> aggregates) {
        List<Expression> valueGroups = new ArrayList<>();
        aggregates.stream().filter(Partials::needsValues).forEach(whole -> Wanted.place(valueGroups, argument(whole)));
        int firstPartial = keyCount + valueGroups.size();
        List<WindowAggregate> partial = new ArrayList<>();
        List<Stage.Aggregate> merge = new ArrayList<>();
        for (WindowAggregate whole : aggregates) {
            if (needsValues(whole)) {
                int copies = firstPartial + Wanted.place(partial, WindowAggregate.COUNT_ALL);
                merge.add(overColumn(whole, keyCount + valueGroups.indexOf(argument(whole)), copies));
            } else {
                int column = firstPartial + Wanted.place(partial, whole);
                merge.add(
                        whole.kind() == Kind.COUNT
                                ? new Stage.Aggregate(
                                        GlobalAggregate.Kind.SUM, column, -1, BigDecimal.ZERO, whole.type())
                                : overColumn(whole, column, -1));
            }
        }
        return new Partials(valueGroups, partial, merge);
    }

    /** A quantile has no partial answer, and a rounded partial sum would make the total depend on the partitioning. */
    private static boolean needsValues(WindowAggregate aggregate) {
        return aggregate.kind() == Kind.QUANTILE
                || (aggregate.kind() == Kind.SUM && aggregate.type().equals(ColumnType.DOUBLE));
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
        return new Stage.Aggregate(kind(aggregate), column, weightColumn, quantile(aggregate), aggregate.type());
    }

    static GlobalAggregate.Kind kind(WindowAggregate aggregate) {
        return switch (aggregate.kind()) {
            case COUNT -> GlobalAggregate.Kind.COUNT;
            case SUM -> GlobalAggregate.Kind.SUM;
            case MIN, MAX, QUANTILE -> GlobalAggregate.Kind.QUANTILE;
            case QUANTILE_EXCEEDS -> throw new IllegalArgumentException("only a window aggregation compares quantiles");
        };
    }

    static BigDecimal quantile(WindowAggregate aggregate) {
        return aggregate.kind() == Kind.MAX ? BigDecimal.ONE : aggregate.quantile();
    }
}
