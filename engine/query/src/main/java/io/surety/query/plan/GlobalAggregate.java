package io.surety.query.plan;

import io.surety.protocol.ColumnType;
import java.math.BigDecimal;

/**
 * An aggregate over all of a stream's readings in a window, answered from value-range counts.
 *
 * @param name its SQL name, shown in a result's {@code globals}
 * @param quantile in [0, 1], for QUANTILE: the value at rank max(1, ceil(quantile * n)). MIN and MAX are 0 and 1.
 */
public record GlobalAggregate(
        String name, Kind kind, Measure measure, long windowSeconds, BigDecimal quantile, ColumnType type) {
    /** MIN and MAX are planned as the quantiles 0 and 1, but are never approximated. */
    public boolean mayBeApproximate() {
        return kind == Kind.QUANTILE && quantile.signum() > 0 && quantile.compareTo(BigDecimal.ONE) < 0;
    }

    public boolean canFail() {
        return measure.canFail() || (kind == Kind.SUM && !type.equals(ColumnType.DOUBLE));
    }

    /** What the counts of values can answer. */
    public enum Kind {
        COUNT,
        SUM,
        AVG,
        QUANTILE
    }
}
