package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.Counters;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.query.plan.Quantile;
import java.math.BigInteger;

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
    private final int aboveWeight;
    private final int atMostWeight;
    // Two for each group, side by side in one cache line.
    private final Counters counts = new Counters();
    private long readingCount;

    /** @param doubtful told of every group whose verdict or emptiness may have changed */
    Sides(Quantile quantile, GroupSet doubtful) {
        this.doubtful = doubtful;
        long divisor = BigInteger.valueOf(quantile.billionths())
                .gcd(BigInteger.valueOf(BILLION))
                .longValueExact();
        aboveWeight = (int) (quantile.billionths() / divisor);
        atMostWeight = (int) (BILLION / divisor) - aboveWeight;
    }

    void grow(int groupLimit) {
        counts.grow(2 * groupLimit);
    }

    int groupLimit() {
        return counts.size() / 2;
    }

    long readingCount() {
        return readingCount;
    }

    long atMost(int group) {
        return counts.get(2 * group + AT_MOST);
    }

    long total(int group) {
        return atMost(group) + counts.get(2 * group + ABOVE);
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
    }

    /** Notes that the pivot rose past {@code readings} of a group, or fell past them if that is negative. */
    void cross(int group, long readings) {
        counts.add(2 * group + AT_MOST, readings);
        counts.add(2 * group + ABOVE, -readings);
        doubtful.add(group);
    }

    void cross(GroupedValues readings, Move move) {
        int[] groups = readings.groups();
        long low = move.low();
        long high = move.high();
        int direction = move.direction();
        if (readings.sorted()) {
            int from = readings.firstAbove(low - 1);
            int to = readings.firstAbove(high);
            tally(groups, from, to, AT_MOST, direction);
            tally(groups, from, to, ABOVE, -direction);
            return;
        }
        long[] values = readings.values();
        for (int i = 0; i < readings.size(); i++) {
            if (values[i] >= low && values[i] <= high) {
                cross(groups[i], direction);
            }
        }
    }

    private void tally(int[] groups, int from, int to, int side, int delta) {
        int ownWeight = side == ABOVE ? aboveWeight : atMostWeight;
        int otherWeight = side == ABOVE ? atMostWeight : aboveWeight;
        for (int i = from; i < to; i++) {
            int at = 2 * groups[i] + side;
            int balance = counts.add(at, delta) * ownWeight - counts.lowBits(at ^ 1) * otherWeight;
            // Whether the balance is within this step of 0. Asking modulo 2^16 only adds a few needless doubts.
            if ((char) (balance + ownWeight) <= 2 * ownWeight) {
                doubtful.add(groups[i]);
            }
        }
    }
}
