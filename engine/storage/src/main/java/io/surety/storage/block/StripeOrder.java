package io.surety.storage.block;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Marks;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Puts the readings of a stripe of key ids, which come in any order, into that of {@link BlockFormat}, tile by tile. A stripe is
 * small enough for all this to stay in the processor's cache.
 */
final class StripeOrder {
    static final int KEY_BITS = 12;
    static final int KEYS = 1 << KEY_BITS;
    static final int TILES = KEYS / Tiles.KEYS;

    private static final int NONE = -1;
    private static final int MOST_INSERTED = 64;

    private final RowPlanes rows;

    /** Each key's rows are a chain, from the one that was added last. */
    private final int[] lastRows = new int[KEYS];

    private int[] earlierRows = IntArrays.EMPTY_ARRAY;

    /** A bit for each tile that may have chains. */
    private int unsortedTiles = -1;

    /** The keys of rows that need no sorting, if they are such. */
    private long @Nullable [] inOrder;

    // Of the tile at hand.
    private int firstRow;
    private final int[] lastRowsOfTile = new int[Tiles.KEYS + IntKernels.SPARE];
    private final long[] present = new long[Tiles.WORDS];
    private int[] order = IntArrays.EMPTY_ARRAY;
    private int firsts;
    private boolean anyExtras;

    StripeOrder(RowPlanes rows) {
        this.rows = rows;
    }

    static int stripeOf(int stamp) {
        return stamp >>> (ListedRows.MILLISECOND_BITS + KEY_BITS);
    }

    /** Call it once all rows are in. Returns a bit for each tile that has any, each of which must then be {@link #sort}ed. */
    int chain() {
        int size = rows.size();
        int[] stamps = rows.stamps();
        if (order.length != stamps.length) {
            order = new int[stamps.length];
            earlierRows = new int[stamps.length];
        }
        if (unsortedTiles != 0) {
            Arrays.fill(lastRows, NONE);
        }
        inOrder = null;
        int tiles = 0;
        int anyEarlier = NONE;
        for (int row = 0; row < size; row++) {
            int place = placeOf(stamps[row]);
            int earlier = lastRows[place];
            lastRows[place] = row;
            earlierRows[row] = earlier;
            anyEarlier &= earlier;
            tiles |= 1 << (place >>> BlockFormat.KEY_BITS);
        }
        anyExtras = anyEarlier >= 0;
        unsortedTiles = tiles;
        return tiles;
    }

    private static int placeOf(int stamp) {
        return (stamp >>> ListedRows.MILLISECOND_BITS) & (KEYS - 1);
    }

    /** In place of {@link #chain}, for one row of each marked key, in order. */
    int takeInOrder(long[] keys) {
        inOrder = keys;
        int tiles = 0;
        for (int word = 0; word < TILES * Tiles.WORDS; word++) {
            tiles |= keys[word] == 0 ? 0 : 1 << (word / Tiles.WORDS);
        }
        return tiles;
    }

    /** Copies a plane's values of the tile's rows [from, to), in their order. */
    void gather(int[] plane, int from, int to, int[] into) {
        if (inOrder != null) {
            System.arraycopy(plane, rowAt(from), into, 0, to - from);
            return;
        }
        for (int i = from; i < to; i++) {
            into[i - from] = plane[order[i]];
        }
    }

    /** Finds the order, {@link #present} and {@link #firsts} of one of its tiles, and returns how many rows that has. */
    int sort(int tile) {
        if (inOrder != null) {
            firstRow = Marks.count(inOrder, tile * Tiles.WORDS);
            System.arraycopy(inOrder, tile * Tiles.WORDS, present, 0, Tiles.WORDS);
            firsts = Marks.count(present, Tiles.WORDS);
            return firsts;
        }
        System.arraycopy(lastRows, tile * Tiles.KEYS, lastRowsOfTile, 0, Tiles.KEYS);
        Arrays.fill(lastRows, tile * Tiles.KEYS, (tile + 1) * Tiles.KEYS, NONE);
        unsortedTiles &= ~(1 << tile);
        IntKernels kernels = IntKernels.best();
        firsts = kernels.markBetween(lastRowsOfTile, Tiles.KEYS, 0, Integer.MAX_VALUE, present);
        int end = kernels.compress(lastRowsOfTile, Tiles.KEYS, present, 0, order, 0);
        for (int first = anyExtras ? 0 : firsts; first < firsts; first++) {
            if (earlierRows[order[first]] != NONE) {
                end = sortKey(first, end);
            }
        }
        return end;
    }

    int rowAt(int turn) {
        return inOrder != null ? firstRow + turn : order[turn];
    }

    long[] present() {
        return present;
    }

    int firsts() {
        return firsts;
    }

    /** Makes a key's earliest row its first, puts the others at the end of the order, and returns the new end. */
    private int sortKey(int first, int from) {
        int to = from;
        for (int row = order[first]; row != NONE; row = earlierRows[row]) {
            order[to++] = row;
        }
        // Latest first, as a chain mostly is already.
        if (to - from <= MOST_INSERTED) {
            insertEach(from, to);
        } else if (!isFalling(from, to)) {
            IntArrays.quickSort(order, from, to, (one, other) -> -compare(one, other));
        }
        order[first] = order[--to];
        IntArrays.reverse(order, from, to);
        return to;
    }

    private void insertEach(int from, int to) {
        for (int next = from + 1; next < to; next++) {
            int row = order[next];
            int at = next;
            for (; at > from && compare(order[at - 1], row) < 0; at--) {
                order[at] = order[at - 1];
            }
            order[at] = row;
        }
    }

    private boolean isFalling(int from, int to) {
        for (int at = from + 1; at < to; at++) {
            if (compare(order[at - 1], order[at]) < 0) {
                return false;
            }
        }
        return true;
    }

    /** Two rows of one key, by time, and then by the columns from the last: sequence and values. */
    private int compare(int one, int other) {
        int difference = rows.stamps()[one] - rows.stamps()[other];
        for (int position = rows.columns() - 1; difference == 0 && position >= 0; position--) {
            difference = Long.compare(rows.get(position, one), rows.get(position, other));
        }
        return difference;
    }
}
