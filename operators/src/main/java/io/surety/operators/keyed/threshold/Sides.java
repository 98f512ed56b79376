package io.surety.operators.keyed.threshold;

import io.surety.kernels.Kernels;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.query.plan.Quantile;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * How many of each group's readings are at most a pivot, and so whether its quantile is above the pivot. Verdicts are
 * reached once for all of a result's readings.
 */
final class Sides {
    static final int BYTES_PER_GROUP = 2 * Tally.BYTES_PER_GROUP + 1 + GroupSet.BYTES_PER_GROUP;

    private static final int BILLION = 1_000_000_000;
    private static final int SWEPT_WORDS = 16;

    private final Quantile quantile;
    // The quantile as a fraction in its lowest terms.
    private final int numerator;
    private final int denominator;
    private final GroupSet crossed = new GroupSet();
    private final Tally total = new Tally();
    private final Tally atMost = new Tally();
    private final long[] sweptPresent = new long[SWEPT_WORDS];
    private final long[] sweptAbove = new long[SWEPT_WORDS];
    private long[] present = {};
    private long[] above = {};
    private int groupLimit;

    Sides(Quantile quantile) {
        this.quantile = quantile;
        int common = BigInteger.valueOf(quantile.billionths())
                .gcd(BigInteger.valueOf(BILLION))
                .intValue();
        numerator = (int) (quantile.billionths() / common);
        denominator = BILLION / common;
    }

    void grow(int newGroupLimit) {
        groupLimit = newGroupLimit;
        total.grow(groupLimit);
        atMost.grow(groupLimit);
        present = Arrays.copyOf(present, Math.ceilDiv(groupLimit, Long.SIZE));
        above = Arrays.copyOf(above, present.length);
        crossed.grow(groupLimit);
    }

    long growingBytes() {
        return total.carriedBytes() + atMost.carriedBytes();
    }

    boolean isEmpty(int group) {
        return (present[group >>> 6] >>> group & 1) == 0;
    }

    boolean isAbove(int group) {
        return (above[group >>> 6] >>> group & 1) != 0;
    }

    void count(GroupedValues readings, long pivot, int delta) {
        total.count(readings, Long.MAX_VALUE, delta);
        atMost.count(readings, pivot, delta);
    }

    /** Notes that the pivot rose past a reading of each of these groups, or fell past it if {@code delta} is -1. */
    void cross(int[] groups, int count, int delta) {
        atMost.add(groups, count, delta);
        crossed.addAll(groups, count);
    }

    /** Puts the pivot where these counts were taken. */
    void jumpTo(Tally counts) {
        atMost.copy(counts);
        crossed.addEverything();
    }

    /** Puts the pivot below every value. */
    void jumpToBottom() {
        atMost.clear();
        crossed.addEverything();
    }

    /** Brings the verdicts of the touched and crossed groups up to date, and adds those that change. */
    void judge(GroupSet touched, GroupSet changed) {
        crossed.addAll(touched);
        if (crossed.size() == groupLimit) {
            for (int word = 0; word < present.length; word += SWEPT_WORDS) {
                sweep(word, Math.min(SWEPT_WORDS, present.length - word), changed);
            }
        } else {
            for (int i = 0; i < crossed.size(); i++) {
                judge(crossed.get(i), changed);
            }
        }
        boolean busy = touched.size() == groupLimit;
        crossed.clear();
        if (busy) {
            // The next slide is likely to touch every group too, so noting those that are crossed would be wasted.
            crossed.addEverything();
        }
    }

    private void judge(int group, GroupSet changed) {
        long count = total.get(group);
        long bit = 1L << group;
        int word = group >>> 6;
        boolean isAbove = count > 0 && atMost.get(group) < quantile.rank(count);
        set(word, (present[word] & ~bit) | (count > 0 ? bit : 0), (above[word] & ~bit) | (isAbove ? bit : 0), changed);
    }

    private void sweep(int firstWord, int words, GroupSet changed) {
        int[] parts = atMost.narrow();
        int[] wholes = total.narrow();
        int first = firstWord * Long.SIZE;
        if (parts != null && wholes != null) {
            long anyBits = Kernels.best().markPositive(wholes, first, words, sweptPresent);
            if (anyBits * denominator <= Integer.MAX_VALUE) {
                Kernels.best().markShares(parts, wholes, first, words, numerator, denominator, sweptAbove);
                for (int i = 0; i < words; i++) {
                    set(firstWord + i, sweptPresent[i], sweptAbove[i] & sweptPresent[i], changed);
                }
                return;
            }
        }
        for (int group = first; group < Math.min(groupLimit, first + words * Long.SIZE); group++) {
            judge(group, changed);
        }
    }

    private void set(int word, long newPresent, long newAbove, GroupSet changed) {
        for (long bits = (newPresent ^ present[word]) | (newAbove ^ above[word]); bits != 0; bits &= bits - 1) {
            changed.add(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
        }
        present[word] = newPresent;
        above[word] = newAbove;
    }

    void write(ByteWriter out) {
        total.write(out);
        atMost.write(out);
    }

    void restore(ByteReader in) {
        total.restore(in);
        atMost.restore(in);
    }

    /** The first format has the counts at most the pivot, and then those above it. */
    void restoreFirstFormat(ByteReader in) {
        long[] counts = new long[groupLimit];
        PackedLongs.read(in, counts, 0, groupLimit);
        atMost.addEach(0, counts, groupLimit);
        total.addEach(0, counts, groupLimit);
        PackedLongs.read(in, counts, 0, groupLimit);
        total.addEach(0, counts, groupLimit);
    }
}
