package io.surety.query.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.surety.protocol.ColumnType;
import java.math.BigDecimal;

/**
 * An aggregate over all of a stream's readings in a window, or a quantile of each group of them, answered from value-range counts.
 *
 * @param name its SQL name, shown in a result's {@code globals}
 * @param quantile in [0, 1], for QUANTILE: the value at rank max(1, ceil(quantile * n)). MIN and MAX are 0 and 1.
 */
public record GlobalAggregate(
        String name, Kind kind, Measure measure, long windowSeconds, BigDecimal quantile, ColumnType type) {
    /** MIN and MAX are planned as the quantiles 0 and 1, but are never approximated. */
    public boolean mayBeApproximate() {
        return kind == Kind.QUANTILE && !isTable() && quantile.signum() > 0 && quantile.compareTo(BigDecimal.ONE) < 0;
    }

    /** Whether it has a value for each group, which only a {@link Stage.Lookup} reads. */
    @JsonIgnore
    public boolean isTable() {
        return kind == Kind.QUANTILE && measure.isGrouped();
    }

    /** What the counts of values can answer. */
    public enum Kind {
        COUNT,
        SUM,
        AVG,
        QUANTILE
    }
}
