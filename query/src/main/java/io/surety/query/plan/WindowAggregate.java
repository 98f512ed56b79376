package io.surety.query.plan;

import io.surety.protocol.ColumnType;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate of the measure over a group's readings. Where the measure takes none of them, COUNT is 0 and the others
 * are null. The query fails while the window holds a reading whose measure failed, or a SUM does not fit 64 bits.
 *
 * @param measure applies to the readings that pass the aggregation's {@code where}, which its filter does not repeat
 * @param quantile for QUANTILE and QUANTILE_EXCEEDS, as in {@link Quantile}; otherwise 0
 * @param bound for QUANTILE_EXCEEDS
 */
public record WindowAggregate(
        Kind kind,
        Measure measure,
        BigDecimal quantile,
        @Nullable Bound bound,
        ColumnType type) {
    public static final WindowAggregate COUNT_ALL =
            new WindowAggregate(Kind.COUNT, Measure.EVERY_READING, BigDecimal.ZERO, null, ColumnType.BIGINT);

    /** AVG is planned as SUM over COUNT. */
    public enum Kind {
        COUNT,
        SUM,
        MIN,
        MAX,
        QUANTILE,
        /**
         * A BOOLEAN: whether the quantile is above the threshold t that the bound gives for the slide, which is so
         * exactly when count(value <= t) < rank. Null where there is no threshold.
         */
        QUANTILE_EXCEEDS
    }

    /**
     * What a quantile is compared with. {@code Scalars.threshold} turns it into a value of the measure's type.
     *
     * @param value an expression of globals and constants
     * @param inclusive whether a quantile equal to the value exceeds it
     */
    public record Bound(Expression value, boolean inclusive) {}
}
