package io.surety.operators.keyed.threshold;

import java.util.List;
import java.util.function.LongPredicate;

/**
 * How far a pivot can go in one direction within a band. It is measured in readings, by a sample, so a gap between values
 * costs nothing.
 *
 * @param limit the farthest pivot
 * @param warning a pivot past this one has used up most of the way
 */
record Reach(long limit, long warning) {
    /** So a band reaches over two ties at most, and a pivot that flaps over one gives no warning. */
    private static final double TIE_SHARE = 0.4;

    /**
     * @param wanted how many of the sample's values to reach over
     * @param spare how many of those should be left at the warning
     * @param fewestInTie how many of them a value needs to be worth a tie
     * @param ties is given the values that are reached over as ties, which {@code mayTie} must allow
     */
    static Reach of(
            long[] sample,
            long pivot,
            int direction,
            double wanted,
            double spare,
            double fewestInTie,
            LongPredicate mayTie,
            List<Long> ties) {
        long end = direction > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
        long warning = end;
        double spent = 0;
        int above = 0;
        while (above < sample.length && sample[above] <= pivot) {
            above++;
        }
        for (int at = direction > 0 ? above : above - 1; at >= 0 && at < sample.length; ) {
            long value = sample[at];
            int copies = 0;
            for (; at >= 0 && at < sample.length && sample[at] == value; at += direction) {
                copies++;
            }
            long lastBefore = direction > 0 ? value - 1 : value;
            boolean tied = copies >= Math.max(fewestInTie, TIE_SHARE * wanted) && mayTie.test(value);
            spent += tied ? TIE_SHARE * wanted : copies;
            if (spent > wanted) {
                return new Reach(lastBefore, warning);
            }
            if (tied) {
                ties.add(value);
            }
            warning = warning == end && spent >= wanted - Math.min(spare, TIE_SHARE * wanted) ? lastBefore : warning;
        }
        return new Reach(end, end);
    }
}
