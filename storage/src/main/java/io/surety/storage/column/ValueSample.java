package io.surety.storage.column;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Shows how values are spread. Nothing exact depends on it. */
public final class ValueSample {
    private static final int ROWS_PER_VALUE = 256;
    private static final int FEWEST = 32;
    private static final int MOST = 4096;

    private ValueSample() {}

    public static int sizeFor(int rows) {
        return Math.min(rows, Math.clamp(rows / ROWS_PER_VALUE, FEWEST, MOST));
    }

    /** One value from each equal stretch of the rows, sorted. The seed keeps it from being of the same keys each slide. */
    public static long[] of(IntToLongFunction values, int rows, long seed) {
        long[] sample = new long[sizeFor(rows)];
        for (int i = 0; i < sample.length; i++) {
            long share = HashCommon.murmurHash3(seed * MOST + i) >>> 1;
            sample[i] = values.applyAsLong((int) (((long) i * rows + share % rows) / sample.length));
        }
        Arrays.sort(sample);
        return sample;
    }
}
