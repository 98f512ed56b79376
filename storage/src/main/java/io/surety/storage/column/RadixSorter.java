package io.surety.storage.column;

import java.util.Arrays;

/** Sorts numbers by as few digits as their range needs, and keeps its buffers for the next call. */
public final class RadixSorter {
    private static final int MAX_DIGIT_BITS = 12;
    private static final int MIN_DIGIT_BITS = 4;

    private int[] starts = {};
    private long[] spare = {};
    private long[] sparePayload = {};

    /**
     * Sorts values that all lie in [least, greatest], by all but the lowest bits of their distance from the least. Returns
     * the array that has them, which lasts until the next call.
     */
    public long[] sort(long[] values, int size, long least, long greatest, int ignoredBits) {
        spare = spare.length < size ? new long[size] : spare;
        long[] from = values;
        long[] to = spare;
        int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
        for (int shift = ignoredBits, digit = digitBits(bits - shift, size); shift < bits; shift += digit) {
            int mask = (1 << digit) - 1;
            int[] next = findStarts(from, size, least, shift, mask);
            for (int i = 0; i < size; i++) {
                long value = from[i];
                to[next[(int) ((value - least) >>> shift) & mask]++] = value;
            }
            long[] sorted = to;
            to = from;
            from = sorted;
        }
        return from;
    }

    /** Sorts in place, and moves a payload alike. Equal values keep their order. */
    public void sort(long[] values, long[] payload, int size) {
        long least = size == 0 ? 0 : values[0];
        long greatest = least;
        for (int i = 0; i < size; i++) {
            least = Math.min(least, values[i]);
            greatest = Math.max(greatest, values[i]);
        }
        spare = spare.length < size ? new long[size] : spare;
        sparePayload = sparePayload.length < size ? new long[size] : sparePayload;
        int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
        for (int shift = 0, digit = digitBits(bits, size); shift < bits; shift += digit) {
            int mask = (1 << digit) - 1;
            int[] next = findStarts(values, size, least, shift, mask);
            for (int i = 0; i < size; i++) {
                int place = next[(int) ((values[i] - least) >>> shift) & mask]++;
                spare[place] = values[i];
                sparePayload[place] = payload[i];
            }
            System.arraycopy(spare, 0, values, 0, size);
            System.arraycopy(sparePayload, 0, payload, 0, size);
        }
    }

    private static int digitBits(int bits, int size) {
        int most = Math.clamp(Integer.SIZE - Integer.numberOfLeadingZeros(size), MIN_DIGIT_BITS, MAX_DIGIT_BITS);
        return bits <= 0 ? 0 : Math.ceilDiv(bits, Math.ceilDiv(bits, most));
    }

    private int[] findStarts(long[] values, int size, long least, int shift, int mask) {
        starts = starts.length <= mask ? new int[mask + 1] : starts;
        int[] counts = starts;
        Arrays.fill(counts, 0, mask + 1, 0);
        for (int i = 0; i < size; i++) {
            counts[(int) ((values[i] - least) >>> shift) & mask]++;
        }
        for (int digit = 0, start = 0; digit <= mask; digit++) {
            int count = counts[digit];
            counts[digit] = start;
            start += count;
        }
        return counts;
    }
}
