package io.surety.storage.block;

import io.surety.storage.HeapSize;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One of the {@link OldTiles}: a place for a reading of each of 1,024 keys.
 * A number is its low half, with its sign, plus its high half shifted, and
 * each half of a column exists only once a reading needs it. So its size depends on its readings alone.
 */
final class OldTile {
    static final long HALF_BYTES = HeapSize.ofArray(Tiles.KEYS, Integer.BYTES);
    private static final int OBJECT_BYTES = 208;

    final long[] present = new long[Tiles.WORDS];
    private final int[] @Nullable [] lows;
    private final int[] @Nullable [] highs;
    private final OldTiles owner;

    OldTile(int columns, OldTiles owner) {
        this.owner = owner;
        lows = new int[columns][];
        highs = new int[columns][];
    }

    /** Takes the readings of a tile with fewer columns, and their arrays. */
    void takeOver(OldTile narrower, IntUnaryOperator newPosition) {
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

    long get(int position, int place) {
        int[] low = lows[position];
        int[] high = highs[position];
        return (low == null ? 0 : low[place]) + (high == null ? 0 : (long) high[place] << Integer.SIZE);
    }

    /** A place is set once, and is 0 until then. */
    void set(int position, int place, long value) {
        if (value != 0) {
            half(lows, position)[place] = (int) value;
        }
        if (value != (int) value) {
            half(highs, position)[place] = (int) ((value - (int) value) >> Integer.SIZE);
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
}
