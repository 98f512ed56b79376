package io.surety.storage.block;

import io.surety.kernels.IntKernels;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Orders a stripe's readings by putting each in its key's cells, which takes half as long as {@link StripeOrder} does. Each key must
 * have at most one, and its values must fit ints. An object is only working memory.
 */
final class KeyCells {
    private static final int CELLS = StripeOrder.KEYS;
    private static final int[] PLACES =
            IntStream.range(0, CELLS + IntKernels.SPARE).toArray();

    /** By position. Those of the time may have other bits above the millisecond. */
    private int[][] cells = {};

    private final int[] places = new int[CELLS + IntKernels.SPARE];

    void start(BlockColumns layout) {
        if (cells.length != layout.count()) {
            cells = new int[layout.count()][CELLS + IntKernels.SPARE];
        }
    }

    /** Takes a column of a chunk that begins with its rows' stamps. */
    void put(int position, int[] chunk, int from, int count) {
        int[] into = cells[position];
        for (int row = 0; row < count; row++) {
            into[(chunk[row] >>> ListedRows.MILLISECOND_BITS) & (CELLS - 1)] = chunk[from + row];
        }
    }

    /** Gives all a tile's keys zeros in a column. */
    void clear(int position, int tile) {
        int from = tile * Tiles.KEYS % CELLS;
        Arrays.fill(cells[position], from, from + Tiles.KEYS, 0);
    }

    /** Takes a column of a tile, before any other rows of that tile's keys. */
    void put(int position, Tiles tile, NarrowColumn column) {
        int[] ids = tile.keyIds();
        if (column.keptCount() < tile.size()) {
            clear(position, tile.number());
            column.pickKept(ids, places);
            ids = places;
        }
        scatter(ids, column.kept(), column.keptCount(), cells[position]);
    }

    private static void scatter(int[] ids, int[] values, int count, int[] into) {
        for (int row = 0; row < count; row++) {
            into[ids[row] & (CELLS - 1)] = values[row];
        }
    }

    /** Gives empty planes the readings of a stripe's keys, so many of which are marked, in the order of their ids. */
    void drainTo(RowPlanes rows, int stripe, long[] present, int count) {
        IntKernels kernels = IntKernels.best();
        var _ = rows.add(count);
        int time = cells.length - 1;
        for (int position = 0; position <= time; position++) {
            int[] into = position == time ? rows.stamps() : rows.lows(position);
            var _ = kernels.compress(cells[position], CELLS, present, 0, into, 0);
        }
        var _ = kernels.compress(PLACES, CELLS, present, stripe * CELLS, places, 0);
        joinStamps(places, count, rows.stamps());
    }

    private static void joinStamps(int[] ids, int count, int[] stamps) {
        for (int row = 0; row < count; row++) {
            stamps[row] = ids[row] << ListedRows.MILLISECOND_BITS | (stamps[row] & ListedRows.MILLISECOND_MASK);
        }
    }
}
