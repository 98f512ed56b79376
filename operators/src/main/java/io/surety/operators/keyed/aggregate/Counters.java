package io.surety.operators.keyed.aggregate;

import java.util.Arrays;

/**
 * Counts from 0 to 2^47. Counting a reading costs a cache miss and little else, so the low 16 bits of the counts lie
 * together, and the rest are touched only by a carry.
 */
public final class Counters {
    private char[] low = {};
    private int[] high = {};

    public int size() {
        return low.length;
    }

    public void grow(int size) {
        if (size > low.length) {
            low = Arrays.copyOf(low, size);
            high = Arrays.copyOf(high, size);
        }
    }

    public long get(int index) {
        return (long) high[index] << Character.SIZE | low[index];
    }

    /** A count modulo 2^16. */
    public int lowBits(int index) {
        return low[index];
    }

    /** Returns the new {@link #lowBits}, perhaps with others above them. */
    public int add(int index, long delta) {
        long sum = low[index] + delta;
        low[index] = (char) sum;
        if (sum >> Character.SIZE != 0) {
            high[index] = Math.toIntExact(high[index] + (sum >> Character.SIZE));
        }
        return (int) sum;
    }

    /** Adds {@code delta} to each count in indexes[from, to). */
    public void tally(int[] indexes, int from, int to, int delta) {
        for (int i = from; i < to; i++) {
            add(indexes[i], delta);
        }
    }

    public long memoryBytes() {
        return (long) (Character.BYTES + Integer.BYTES) * low.length;
    }
}
