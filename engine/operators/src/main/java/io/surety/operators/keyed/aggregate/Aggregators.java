package io.surety.operators.keyed.aggregate;

import io.surety.operators.expression.Numbers;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Quantile;
import io.surety.query.plan.WindowAggregate.Kind;
import java.math.BigDecimal;

/** Names the class of each aggregate function. */
public final class Aggregators {
    private Aggregators() {}

    public static Aggregator of(Kind kind, BigDecimal quantile, ColumnType argument, ColumnType result) {
        return switch (kind) {
            case COUNT -> new Counts();
            case COUNT_DISTINCT -> argument.equals(ColumnType.VARCHAR) ? new DistinctTexts() : new DistinctNumbers();
            case SUM, AVG ->
                Numbers.isDouble(argument)
                        ? new DoubleSums(kind == Kind.AVG)
                        : new Sums(kind == Kind.AVG, argument.scale(), result);
            case QUANTILE -> new Ranks(Quantile.of(quantile), result);
            case MIN, MAX, QUANTILE_EXCEEDS, ARG_MIN, ARG_MAX, INCREASE, INTEGRAL ->
                throw new IllegalArgumentException(kind + " needs a window of readings");
        };
    }
}
