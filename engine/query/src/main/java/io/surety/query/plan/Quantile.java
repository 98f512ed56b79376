package io.surety.query.plan;

import java.math.BigDecimal;

/** A fraction in [0, 1], in the form that finds ranks exactly and without allocating. */
public record Quantile(long billionths) {
    /** The most decimal places in a fraction. */
    public static final int MAX_SCALE = 9;

    private static final long BILLION = 1_000_000_000;

    public static Quantile of(BigDecimal fraction) {
        return new Quantile(fraction.movePointRight(MAX_SCALE).longValueExact());
    }

    /** The rank, from 1, of this quantile among {@code count} values: max(1, ceil(fraction * count)). */
    public long rank(long count) {
        return Math.max(1, count / BILLION * billionths + Math.ceilDiv(count % BILLION * billionths, BILLION));
    }
}
