package io.surety.protocol.keys;

import java.util.Arrays;

/** Sorts rows by a number. Each row is a long: its sort key, above {@link #ROW_BITS} that number it. */
public final class RadixSort {
    public static final int ROW_BITS = 24;

    private static final int MAX_DIGIT_BITS = 11;
    private static final int FEWEST_FOR_DIGITS = 200;

    private final int[] offsets = new int[1 << MAX_DIGIT_BITS];
    private long[] entries = {};
    private long[] spare = {};

    /** Where the caller puts so many rows, in the order of their numbers. None may be negative. */
    public long[] entries(int size) {
        if (entries.length < size) {
            entries = new long[size + size / 4];
        }
        return entries;
    }

    /** Returns the array that then holds them. */
    public long[] sort(int size) {
        long falls = 0;
        long differing = 0;
        for (int i = 1; i < size; i++) {
            falls |= entries[i] - entries[i - 1];
            differing |= entries[i] ^ entries[0];
        }
        if (falls >= 0) {
            return entries;
        }
        if (size < FEWEST_FOR_DIGITS) {
            Arrays.sort(entries, 0, size);
            return entries;
        }
        spare = spare.length < entries.length ? new long[entries.length] : spare;
        for (long left = differing >>> ROW_BITS << ROW_BITS; left != 0; ) {
            int shift = Long.numberOfTrailingZeros(left);
            int mask = (1 << Math.min(MAX_DIGIT_BITS, Long.SIZE - Long.numberOfLeadingZeros(left) - shift)) - 1;
            distribute(size, shift, mask);
            left &= ~((long) mask << shift);
        }
        return entries;
    }

    public static int rowOf(long entry) {
        return (int) entry & (1 << ROW_BITS) - 1;
    }

    private void distribute(int size, int shift, int mask) {
        long[] source = entries;
        long[] target = spare;
        int[] next = offsets;
        Arrays.fill(next, 0, mask + 1, 0);
        for (int i = 0; i < size; i++) {
            next[(int) (source[i] >>> shift) & mask]++;
        }
        for (int digit = 0, start = 0; digit <= mask; digit++) {
            int count = next[digit];
            next[digit] = start;
            start += count;
        }
        for (int i = 0; i < size; i++) {
            target[next[(int) (source[i] >>> shift) & mask]++] = source[i];
        }
        entries = target;
        spare = source;
    }
}
