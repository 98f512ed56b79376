package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.query.plan.Quantile;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * How many of each group's readings lie on either side of a pivot, and which groups' verdicts may have changed. For the
 * quantile a/b, the verdict follows the sign of the balance {@code a * above - (b - a) * atMost}, and an empty group's
 * balance is 0. So only a group whose balance came near 0 needs another look, and few do.
 */
final class Sides {
    private static final long BILLION = 1_000_000_000;
    private static final int AT_MOST = 0;
    private static final int ABOVE = 1;

    private final GroupSet doubtful;
    private final long aboveWeight;
    private final long atMostWeight;
    // Two for each group, side by side in one cache line.
    private long[] counts = new long[0];
    private long readingCount;

    /** @param doubtful told of every group whose verdict or emptiness may have changed */
    Sides(Quantile quantile, GroupSet doubtful) {
        this.doubtful = doubtful;
        long divisor = BigInteger.valueOf(quantile.billionths())
                .gcd(BigInteger.valueOf(BILLION))
                .longValueExact();
        aboveWeight = quantile.billionths() / divisor;
        atMostWeight = BILLION / divisor - aboveWeight;
    }

    void grow(int groupLimit) {
        counts = Arrays.copyOf(counts, 2 * groupLimit);
    }

    int groupLimit() {
        return counts.length / 2;
    }

    long readingCount() {
        return readingCount;
    }

    long atMost(int group) {
        return counts[2 * group + AT_MOST];
    }

    long total(int group) {
        return atMost(group) + counts[2 * group + ABOVE];
    }

    void count(GroupedValues readings, long pivot, int delta) {
        int[] groups = readings.groups();
        if (readings.sorted()) {
            int split = readings.firstAbove(pivot);
            tally(groups, 0, split, AT_MOST, delta);
            tally(groups, split, readings.size(), ABOVE, delta);
        } else {
            long[] values = readings.values();
            for (int i = 0; i < readings.size(); i++) {
                tally(groups, i, i + 1, values[i] <= pivot ? AT_MOST : ABOVE, delta);
            }
        }
        readingCount += (long) delta * readings.size();
        doubtAllIfBalancesMayWrap(readings.size());
    }

    /** Notes that the pivot rose past {@code readings} of a group, or fell past them if that is negative. */
    void cross(int group, long readings) {
        counts[2 * group + AT_MOST] += readings;
        counts[2 * group + ABOVE] -= readings;
        doubtful.add(group);
    }

    void cross(GroupedValues readings, Move move) {
        int[] groups = readings.groups();
        long[] values = readings.values();
        long low = move.low();
        long high = move.high();
        int direction = move.direction();
        for (int i = 0; i < readings.size(); i++) {
            if (values[i] >= low && values[i] <= high) {
                cross(groups[i], direction);
            }
        }
    }

    private void tally(int[] groups, int from, int to, int side, int delta) {
        long[] pairs = counts;
        long ownWeight = side == ABOVE ? aboveWeight : atMostWeight;
        long otherWeight = side == ABOVE ? atMostWeight : aboveWeight;
        for (int i = from; i < to; i++) {
            int at = 2 * groups[i] + side;
            long own = pairs[at] + delta;
            pairs[at] = own;
            // Whether the balance is within this step of 0.
            if (Long.compareUnsigned(own * ownWeight - pairs[at ^ 1] * otherWeight + ownWeight, 2 * ownWeight) <= 0) {
                doubtful.add(groups[i]);
            }
        }
    }

    /** Takes nine billion readings and a quantile of nine digits. */
    private void doubtAllIfBalancesMayWrap(int justCounted) {
        if (readingCount + justCounted >= Long.MAX_VALUE / (aboveWeight + atMostWeight)) {
            doubtful.addEverything();
        }
    }
}
