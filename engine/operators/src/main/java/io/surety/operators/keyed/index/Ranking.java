package io.surety.operators.keyed.index;

import java.util.Arrays;

/** Some values in order, which stand for equal shares of many more. */
public final class Ranking {
    public static final Ranking EMPTY = new Ranking(new long[0], 0);

    private final long[] values;

    public Ranking(long[] unsorted, int count) {
        values = Arrays.copyOf(unsorted, count);
        Arrays.sort(values);
    }

    public int size() {
        return values.length;
    }

    public long get(int place) {
        return values[place];
    }

    public int atMost(long value) {
        return value == Long.MAX_VALUE ? values.length : below(value + 1);
    }

    public int below(long value) {
        return below(values, values.length, value);
    }

    static int below(long[] sorted, int count, long value) {
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (sorted[middle] < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
