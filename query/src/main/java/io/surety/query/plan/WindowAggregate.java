package io.surety.query.plan;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.protocol.ColumnType;
import java.math.BigDecimal;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate of the measure over a group's readings. Where the measure takes none of them, counts are 0 and the others
 * are null. A group's value fails while it has a reading whose measure failed, or its SUM does not fit 64 bits.
 *
 * @param measure applies to the readings that pass the aggregation's {@code where}, which its filter does not repeat
 * @param quantile for QUANTILE and QUANTILE_EXCEEDS, as in {@link Quantile}; otherwise 0
 * @param bound for QUANTILE_EXCEEDS
 * @param part 0 for the finished value. Otherwise one of the {@link Kind#parts} of the state, counted from 1, as a BIGINT.
 */
public record WindowAggregate(
        Kind kind,
        Measure measure,
        BigDecimal quantile,
        @Nullable Bound bound,
        ColumnType type,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int part) {
    public static final WindowAggregate COUNT_ALL =
            new WindowAggregate(Kind.COUNT, Measure.EVERY_READING, BigDecimal.ZERO, null, ColumnType.BIGINT);

    public WindowAggregate(Kind kind, Measure measure, BigDecimal quantile, @Nullable Bound bound, ColumnType type) {
        this(kind, measure, quantile, bound, type, 0);
    }

    public WindowAggregate withBoundRewritten(UnaryOperator<Expression> rule) {
        return bound == null
                ? this
                : new WindowAggregate(
                        kind, measure, quantile, new Bound(bound.value.rewrite(rule), bound.inclusive), type);
    }

    public ColumnType argumentType() {
        return measure.value() == null ? ColumnType.BIGINT : measure.value().type();
    }

    /** The aggregate functions. SQL calls them by these names, apart from COUNT_DISTINCT and the quantiles. */
    public enum Kind {
        COUNT,
        COUNT_DISTINCT,
        SUM,
        /** The DOUBLE that is nearest to the exact mean. */
        AVG,
        MIN,
        MAX,
        QUANTILE,
        /**
         * A BOOLEAN: whether the quantile is above the threshold t that the bound gives for the slide, which is so
         * exactly when count(value <= t) < rank. Null where there is no threshold.
         */
        QUANTILE_EXCEEDS;

        /** How many longs hold a group's state over exact numbers, for merging it. 0 if its size has no bound. */
        public int parts() {
            return switch (this) {
                case COUNT -> 1;
                case SUM, AVG -> 3;
                case COUNT_DISTINCT, MIN, MAX, QUANTILE, QUANTILE_EXCEEDS -> 0;
            };
        }

        /** Whether the result is one of the values, so that they need only have an order. */
        public boolean selects() {
            return this == MIN || this == MAX || this == QUANTILE;
        }

        public ColumnType resultType(ColumnType argument) {
            return switch (this) {
                case COUNT, COUNT_DISTINCT -> ColumnType.BIGINT;
                case SUM -> Expression.widen(argument);
                case AVG -> ColumnType.DOUBLE;
                case MIN, MAX, QUANTILE -> argument;
                case QUANTILE_EXCEEDS -> ColumnType.BOOLEAN;
            };
        }
    }

    /**
     * What a quantile is compared with. {@code Scalars.threshold} turns it into a value of the measure's type.
     *
     * @param value an expression of globals and constants
     * @param inclusive whether a quantile equal to the value exceeds it
     */
    public record Bound(Expression value, boolean inclusive) {}
}
