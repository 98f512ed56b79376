package io.surety.storage.block;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Kernels;
import io.surety.storage.HeapSize;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A place for one reading of each of 1,024 keys. A number is its low half, with its sign, plus its high half shifted, and
 * each half of a column exists only once a reading needs it. So its size depends on its readings alone.
 */
final class OpenTile {
    static final long HALF_BYTES = HeapSize.ofArray(Tiles.KEYS, Integer.BYTES);
    private static final int OBJECT_BYTES = 208;

    final long[] present = new long[Tiles.WORDS];
    private final int[] @Nullable [] lows;
    private final int[] @Nullable [] highs;
    private final PlacedRows owner;

    OpenTile(int columns, PlacedRows owner) {
        this.owner = owner;
        lows = new int[columns][];
        highs = new int[columns][];
    }

    /** Takes the readings of a tile with fewer columns, and their arrays. */
    void takeOver(OpenTile narrower, IntUnaryOperator newPosition) {
        System.arraycopy(narrower.present, 0, present, 0, present.length);
        for (int position = 0; position < narrower.lows.length; position++) {
            lows[newPosition.applyAsInt(position)] = narrower.lows[position];
            highs[newPosition.applyAsInt(position)] = narrower.highs[position];
        }
    }

    boolean has(int place) {
        return (present[place >>> 6] & 1L << place) != 0;
    }

    /** Takes a place, and says whether it was free. */
    boolean claim(int place) {
        long word = present[place >>> 6];
        present[place >>> 6] = word | 1L << place;
        return (word & 1L << place) == 0;
    }

    /** Takes the places [from, to) if all are free. */
    boolean claim(int from, int to) {
        for (int word = from >>> 6; word << 6 < to; word++) {
            if ((present[word] & bitsOf(word, from, to)) != 0) {
                return false;
            }
        }
        for (int word = from >>> 6; word << 6 < to; word++) {
            present[word] |= bitsOf(word, from, to);
        }
        return true;
    }

    long get(int position, int place) {
        int[] low = lows[position];
        int[] high = highs[position];
        return (low == null ? 0 : low[place]) + (high == null ? 0 : (long) high[place] << Integer.SIZE);
    }

    /** A place is set once, and is 0 until then. */
    void set(int position, int place, long value) {
        if (!setLow(position, place, value) && value != 0) {
            setHalves(position, place, value);
        }
    }

    /** Says whether the column's low half exists, and is enough for the value. */
    boolean setLow(int position, int place, long value) {
        int[] low = lows[position];
        if (low == null || value != (int) value) {
            return false;
        }
        low[place] = (int) value;
        return true;
    }

    private void setHalves(int position, int place, long value) {
        half(lows, position)[place] = (int) value;
        if (value != (int) value) {
            half(highs, position)[place] = (int) ((value - (int) value) >> Integer.SIZE);
        }
    }

    /** Sets adjacent places to values[from, to), less a base. */
    void set(int position, int firstPlace, long[] values, int from, int to, long base) {
        if (isZero(position) && values[from] == base && Arrays.equals(values, from, to - 1, values, from + 1, to)) {
            return;
        }
        boolean fit = Kernels.best().narrow(values, from, to, base, half(lows, position), firstPlace);
        for (int i = fit ? to : from; i < to; i++) {
            set(position, firstPlace + i - from, values[i] - base);
        }
    }

    /** If not, the column may still be all zeros. */
    boolean isZero(int position) {
        return lows[position] == null;
    }

    /** Copies the values of a column's keys that are present, if it has low halves alone, and says whether it has. */
    boolean copyPresent(int position, int[] into) {
        int[] low = lows[position];
        // Whole words need no spare places.
        return low != null
                && highs[position] == null
                && IntKernels.best().compress(low, Tiles.KEYS, present, 0, into, 0) > 0;
    }

    /** Copies all of a column's places. */
    void copy(int position, long[] into) {
        int[] low = lows[position];
        if (low != null && highs[position] == null) {
            Kernels.best().widen(low, into, Tiles.KEYS);
        } else {
            for (int place = 0; place < Tiles.KEYS; place++) {
                into[place] = get(position, place);
            }
        }
    }

    /** Without its halves. */
    static long bareBytes(int columns) {
        return OBJECT_BYTES + 2L * HeapSize.REFERENCE * columns;
    }

    private int[] half(int[] @Nullable [] ofColumns, int position) {
        int[] half = ofColumns[position];
        if (half == null) {
            half = owner.newHalf();
            ofColumns[position] = half;
        }
        return half;
    }

    /** One word's share of the places [from, to). */
    private static long bitsOf(int word, int from, int to) {
        return (word == from >>> 6 ? -1L << from : -1L) & (word == to >>> 6 ? ~(-1L << to) : -1L);
    }
}
