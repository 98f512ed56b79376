package io.surety.query.plan;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** A fraction in [0, 1], in the form that finds ranks exactly and without allocating. */
public record Quantile(long billionths) {
    /** The most decimal places in a fraction. */
    public static final int MAX_SCALE = 9;

    private static final long BILLION = 1_000_000_000;

    public static Quantile of(BigDecimal fraction) {
        return new Quantile(fraction.movePointRight(MAX_SCALE).longValueExact());
    }

    /** The greatest fraction that is at most this number. */
    public static Quantile atMost(double fraction) {
        return of(BigDecimal.valueOf(fraction).setScale(MAX_SCALE, RoundingMode.FLOOR));
    }

    /** Whether it is a minimum or a maximum, which are never approximated. */
    public boolean isExtreme() {
        return billionths == 0 || billionths == BILLION;
    }

    /** floor(fraction * count). */
    public long floorOf(long count) {
        return count / BILLION * billionths + count % BILLION * billionths / BILLION;
    }

    /** The rank, from 1, of this quantile among {@code count} values: max(1, ceil(fraction * count)). */
    public long rank(long count) {
        return Math.max(1, count / BILLION * billionths + Math.ceilDiv(count % BILLION * billionths, BILLION));
    }
}
