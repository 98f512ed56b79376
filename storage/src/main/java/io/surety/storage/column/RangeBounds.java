package io.surety.storage.column;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Where a column's ranges end, and which range each value is in. */
final class RangeBounds {
    /** With more, the loop is too large for the compiler to vectorise. */
    private static final int BOUNDS_A_PASS = 3;

    private final long[] highs;

    /** Values are compared as ints, for twice as many in each instruction: their distance from the first bound, shifted. */
    private final int shift;

    /** The ranges get about equal shares of a sample, and a common value gets its own. */
    RangeBounds(long[] sample, long least, long greatest, int mostRanges) {
        int share = Math.max(3, sample.length / mostRanges / 2);
        LongArrayList wanted = divide(sample, least, greatest, share);
        while (wanted.size() >= mostRanges) {
            share += 1 + share / 16;
            wanted = divide(sample, least, greatest, share);
        }
        long first = wanted.isEmpty() ? greatest : wanted.getLong(0);
        long span = wanted.isEmpty() ? 0 : wanted.getLong(wanted.size() - 1) - first;
        shift = Math.max(0, Integer.SIZE + 2 - Long.numberOfLeadingZeros(span));
        LongArrayList aligned = new LongArrayList();
        for (int i = 0; i < wanted.size(); i++) {
            long distance = (wanted.getLong(i) - first) | ((1L << shift) - 1);
            if (Long.compareUnsigned(distance, greatest - first) < 0 && !aligned.contains(first + distance)) {
                aligned.add(first + distance);
            }
        }
        aligned.add(greatest);
        highs = aligned.toLongArray();
    }

    private static LongArrayList divide(long[] sample, long least, long greatest, int share) {
        LongArrayList highs = new LongArrayList();
        for (int from = 0, to = 0, opened = 0; from < sample.length; from = to) {
            long value = sample[from];
            while (to < sample.length && sample[to] == value) {
                to++;
            }
            if (to - from >= share && value > (highs.isEmpty() ? least : highs.getLong(highs.size() - 1) + 1)) {
                highs.add(value - 1);
            }
            if (to - opened >= share && value < greatest) {
                highs.add(value);
                opened = to;
            }
        }
        return highs;
    }

    int count() {
        return highs.length;
    }

    long high(int range) {
        return highs[range];
    }

    /** Finds the ranges of some values, given that there are several. */
    void find(long[] values, int size, int[] scratch, int[] ranges) {
        int last = highs.length - 2;
        long floor = highs[0] - ((1L << shift) - 1);
        narrow(values, size, floor, highs[last] + 1, shift, scratch);
        Arrays.fill(ranges, 0, size, 0);
        int[] bounds = new int[BOUNDS_A_PASS];
        for (int first = 0; first <= last; first += BOUNDS_A_PASS) {
            for (int i = 0; i < BOUNDS_A_PASS; i++) {
                bounds[i] = first + i <= last ? (int) ((highs[first + i] - floor) >>> shift) : Integer.MAX_VALUE;
            }
            countBelow(scratch, size, bounds[0], bounds[1], bounds[2], ranges);
        }
    }

    private static void narrow(long[] values, int size, long floor, long ceiling, int shift, int[] into) {
        for (int i = 0; i < size; i++) {
            into[i] = (int) ((Math.max(floor, Math.min(ceiling, values[i])) - floor) >>> shift);
        }
    }

    /** The compiler vectorises this, so comparing with every bound is quicker than a binary search. */
    private static void countBelow(int[] values, int size, int first, int second, int third, int[] counts) {
        for (int i = 0; i < size; i++) {
            int value = values[i];
            counts[i] += ((first - value) >>> 31) + ((second - value) >>> 31) + ((third - value) >>> 31);
        }
    }
}
