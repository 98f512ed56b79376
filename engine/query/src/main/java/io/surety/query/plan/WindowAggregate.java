package io.surety.query.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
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
 * @param series for the kinds that {@link Kind#followsOrder}
 */
public record WindowAggregate(
        Kind kind,
        Measure measure,
        BigDecimal quantile,
        @Nullable Bound bound,
        ColumnType type,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int part,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Series series) {
    public static final WindowAggregate COUNT_ALL =
            new WindowAggregate(Kind.COUNT, Measure.EVERY_READING, BigDecimal.ZERO, null, ColumnType.BIGINT);

    public WindowAggregate(Kind kind, Measure measure, BigDecimal quantile, @Nullable Bound bound, ColumnType type) {
        this(kind, measure, quantile, bound, type, 0);
    }

    public WindowAggregate(
            Kind kind, Measure measure, BigDecimal quantile, @Nullable Bound bound, ColumnType type, int part) {
        this(kind, measure, quantile, bound, type, part, null);
    }

    public WindowAggregate(Kind kind, Measure measure, Series series, ColumnType type) {
        this(kind, measure, BigDecimal.ZERO, null, type, 0, series);
    }

    public WindowAggregate withBoundRewritten(UnaryOperator<Expression> rule) {
        return bound == null
                ? this
                : new WindowAggregate(
                        kind, measure, quantile, new Bound(bound.value.rewrite(rule), bound.inclusive), type);
    }

    public long gapMs() {
        return series == null ? 0 : series.gapMs;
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
        QUANTILE_EXCEEDS,
        /** The first value. */
        ARG_MIN,
        /** The last value. */
        ARG_MAX,
        /** The sum of each value's rise over the one before, if that is within the gap. After a fall it rose from 0. */
        INCREASE,
        /** Values times seconds, where each holds until the next or for the gap. Null where none holds in the window. */
        INTEGRAL;

        /** Whether it takes a group's values in order of time and sequence, so that the group must be one whole key. */
        public boolean followsOrder() {
            return this == ARG_MIN || this == ARG_MAX || looksBack();
        }

        /** Whether values from before the window count. */
        public boolean looksBack() {
            return this == INCREASE || this == INTEGRAL;
        }

        /** Whether it gives a row to a group that has no reading in the window. */
        public boolean keepsRows() {
            return this == INTEGRAL;
        }

        /** How many longs hold a group's state over exact numbers, for merging it. 0 if its size has no bound. */
        public int parts() {
            return switch (this) {
                case COUNT -> 1;
                case SUM, AVG -> 3;
                case COUNT_DISTINCT, MIN, MAX, QUANTILE, QUANTILE_EXCEEDS, ARG_MIN, ARG_MAX, INCREASE, INTEGRAL -> 0;
            };
        }

        /** Whether the result is one of the values, so that they need only have an order. */
        public boolean selects() {
            return this == MIN || this == MAX || this == QUANTILE;
        }

        public ColumnType resultType(ColumnType argument) {
            return switch (this) {
                case COUNT, COUNT_DISTINCT -> ColumnType.BIGINT;
                case SUM, INCREASE -> Expression.widen(argument);
                case INTEGRAL ->
                    ColumnType.decimal(Expression.FULL_PRECISION, argument.scale() + Series.SCALE_OF_SECONDS);
                case AVG -> ColumnType.DOUBLE;
                case MIN, MAX, QUANTILE, ARG_MIN, ARG_MAX -> argument;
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

    /**
     * How a key's readings follow one another.
     *
     * @param gapMs for how long a reading bears on what comes after it; 0 unless the kind {@link Kind#looksBack}
     * @param sequence the column that orders the readings of one millisecond, if there is one
     */
    public record Series(long gapMs, @Nullable Expression sequence) {
        public static final int SCALE_OF_SECONDS = 3;
    }
}
