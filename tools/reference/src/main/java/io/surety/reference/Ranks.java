package io.surety.reference;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** The specification's definitions of rank and of rank error. */
final class Ranks {
    private Ranks() {}

    /** The rank of a quantile, from 1. In decimal, because 0.07 * 100 is above 7 in binary. */
    static long of(double fraction, long count) {
        BigDecimal rank = BigDecimal.valueOf(fraction).multiply(BigDecimal.valueOf(count));
        return Math.max(1, rank.setScale(0, RoundingMode.CEILING).longValueExact());
    }

    /** The least e with below <= k - 1 + e*n and atMost >= k - e*n. Infinite for an empty window, which has no value. */
    static double error(double fraction, long count, long below, long atMost) {
        long rank = of(fraction, count);
        return (double) Math.max(0, Math.max(below - (rank - 1), rank - atMost)) / count;
    }
}
