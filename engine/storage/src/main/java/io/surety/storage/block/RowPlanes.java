package io.surety.storage.block;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Kernels;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Working memory for rows of one slide, as arrays of ints: their stamps, each column's low halves, and their high halves once some
 * value needs them. A vector holds twice as many ints as longs, and a cache line too.
 */
final class RowPlanes {
    private static final int MOST_KEPT_ROWS = 1 << 16;

    private int[] stamps = {};
    private int[][] lows = {};
    private int[][] highs = {};
    private int[] idsOfRows = {};
    private int columns;
    private int size;
    private boolean wide;

    /** Empties it. */
    void start(BlockColumns layout) {
        columns = layout.stored().length;
        if (columns > lows.length || stamps.length > Math.max(MOST_KEPT_ROWS, 8L * size)) {
            stamps = new int[0];
            idsOfRows = new int[0];
            lows = new int[Math.max(columns, lows.length)][0];
            highs = new int[lows.length][0];
        }
        size = 0;
        wide = false;
    }

    /** Returns the first of so many more rows, which the caller fills in. */
    int add(int rows) {
        size += rows;
        if (stamps.length < size + IntKernels.SPARE) {
            stamps = Arrays.copyOf(stamps, size + size / 2 + IntKernels.SPARE);
            Arrays.setAll(lows, position -> Arrays.copyOf(lows[position], stamps.length));
            Arrays.setAll(highs, position -> Arrays.copyOf(highs[position], stamps.length));
        }
        return size - rows;
    }

    /** Adds rows [from, to) of some columns, with their keys' ids. Their times are the last column, and count from {@code startMs}. */
    void addAll(int[] ids, long[][] values, int from, int to, long startMs) {
        int at = add(to - from);
        var _ = Kernels.best().narrow(values[columns], from, to, startMs, stamps, at);
        idsOfRows = IntArrays.grow(idsOfRows, size, 0);
        System.arraycopy(ids, from, idsOfRows, at, to - from);
        addIds(idsOfRows, at, size, stamps);
        for (int position = 0; position < columns; position++) {
            if (!Kernels.best().narrow(values[position], from, to, 0, lows[position], at)) {
                widen();
            }
        }
        for (int position = 0; wide && position < columns; position++) {
            for (int row = from; row < to; row++) {
                highs[position][at + row - from] = (int) (values[position][row] >> Integer.SIZE);
            }
        }
    }

    /** The same for one row. */
    void addOne(int id, long[][] values, int row, long startMs) {
        int at = add(1);
        stamps[at] = ListedRows.stampOf(id, values[columns][row] - startMs);
        for (int position = 0; position < columns; position++) {
            set(position, at, values[position][row]);
        }
    }

    /** The compiler makes vectors of this only if both arrays have the same index. */
    private static void addIds(int[] ids, int from, int to, int[] milliseconds) {
        for (int row = from; row < to; row++) {
            milliseconds[row] |= ids[row] << ListedRows.MILLISECOND_BITS;
        }
    }

    void set(int position, int row, long value) {
        if (value != (int) value) {
            widen();
        }
        lows[position][row] = (int) value;
        highs[position][row] = (int) (value >> Integer.SIZE);
    }

    /** Gives the rows so far their high halves. */
    void widen() {
        if (!wide) {
            wide = true;
            extendSigns(0, size);
        }
    }

    /** For rows that have been given low halves alone. */
    void extendSigns(int from, int to) {
        for (int position = 0; wide && position < columns; position++) {
            for (int row = from; row < to; row++) {
                highs[position][row] = lows[position][row] >> (Integer.SIZE - 1);
            }
        }
    }

    int size() {
        return size;
    }

    int columns() {
        return columns;
    }

    boolean isWide() {
        return wide;
    }

    int[] stamps() {
        return stamps;
    }

    int[] lows(int position) {
        return lows[position];
    }

    int[] highs(int position) {
        return highs[position];
    }

    long get(int position, int row) {
        return wide ? join(highs[position][row], lows[position][row]) : lows[position][row];
    }

    static long join(int high, int low) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }
}
