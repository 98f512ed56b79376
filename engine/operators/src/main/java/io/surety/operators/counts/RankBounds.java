package io.surety.operators.counts;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * What can be proven about a quantile when some readings are present and at most {@code maxMissing} more, of any
 * values, may yet count.
 */
public record RankBounds(BigDecimal quantile, long present, long maxMissing) {
    public RankBounds {
        if (quantile.signum() < 0 || quantile.compareTo(BigDecimal.ONE) > 0) {
            throw new IllegalArgumentException("quantile must lie in [0, 1], not " + quantile);
        }
        if (present < 1 || maxMissing < 0 || maxMissing > Long.MAX_VALUE - present) {
            throw new IllegalArgumentException("no bound for " + present + " present and " + maxMissing + " missing");
        }
    }

    /** A quantile's rank, from 1, among {@code count} readings: max(1, ceil(quantile * count)). */
    public static long exactRank(BigDecimal quantile, long count) {
        BigDecimal rank = quantile.multiply(BigDecimal.valueOf(count)).setScale(0, RoundingMode.CEILING);
        return Math.max(1, rank.longValueExact());
    }

    /** The rank among the present readings whose value has the smallest proven error. */
    public long bestRank() {
        return Math.clamp(highestRank() - maxMissing / 2, 1, present);
    }

    /**
     * The proven rank error of a value, given count(&lt; value) and count(&lt;= value) among the present readings. It is
     * 0 only if no missing reading could change the answer, and is rounded up, as a double and as it prints.
     */
    public double error(long countBelow, long countAtMost) {
        if (countBelow < 0 || countBelow > countAtMost || countAtMost > present) {
            throw new IllegalArgumentException(
                    "counts " + countBelow + " and " + countAtMost + " are not in order within 0.." + present);
        }
        return errorWithin(countBelow, countAtMost);
    }

    /** Like {@link #error}, knowing only that count(&lt; value) is at most, and count(&lt;= value) at least, these. */
    public double errorWithin(long countBelow, long countAtMost) {
        // The worst cases are that every missing reading comes, and all lie below the value or all above it.
        long highest = highestRank();
        long ranksOff = Math.max(countBelow + maxMissing - highest + 1, highest - countAtMost);
        // The window may end with only the present readings. No value is off by more than all of them.
        return divideUp(Math.clamp(ranksOff, 0, present), present);
    }

    private long highestRank() {
        return exactRank(quantile, present + maxMissing);
    }

    private static double divideUp(long dividend, long divisor) {
        double quotient = (double) dividend / divisor;
        while (new BigDecimal(quotient)
                        .min(BigDecimal.valueOf(quotient))
                        .multiply(BigDecimal.valueOf(divisor))
                        .compareTo(BigDecimal.valueOf(dividend))
                < 0) {
            quotient = Math.nextUp(quotient);
        }
        return quotient;
    }
}
