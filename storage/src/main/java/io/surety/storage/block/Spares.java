package io.surety.storage.block;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * What a store's open slides share. The tiles of closed slides are kept for the next ones: an open slide lives for seconds,
 * so fresh tiles would each be copied by the garbage collector, and then be left as garbage in its old generation.
 */
final class Spares {
    /** Tiles that have lain unused for so many closes are given up. A manual clock closes several slides at once. */
    private static final int MOST_IDLE_CLOSES = 32;

    private final Deque<OpenTile> tiles = new ArrayDeque<>();
    private long tileBytes;
    private int idleTiles;
    private int closes;

    // Days of seconds may be open, so those with no rows of a kind share these. Nothing is added to them.
    final PlacedRows nonePlaced;
    final ListedRows noneListed;

    /** Whether readings may be {@link PlacedRows placed}. */
    boolean placing = true;

    Spares(BlockColumns layout) {
        nonePlaced = new PlacedRows(layout);
        noneListed = new ListedRows(layout);
    }

    void takeOver(PlacedRows closed) {
        if (++closes % MOST_IDLE_CLOSES == 0) {
            for (; idleTiles > 0; idleTiles--) {
                tileBytes -= tiles.removeFirst().heapBytes();
            }
            idleTiles = tiles.size();
        }
        closed.forEachTile((tile, _) -> {
            Arrays.fill(tile.present, 0);
            tileBytes += tile.heapBytes();
            tiles.add(tile);
        });
    }

    OpenTile takeTile(BlockColumns layout) {
        OpenTile tile = tiles.pollLast();
        if (tile == null) {
            return new OpenTile(layout.count());
        }
        tileBytes -= tile.heapBytes();
        idleTiles = Math.min(idleTiles, tiles.size());
        return tile;
    }

    long heapBytes() {
        return tileBytes;
    }

    void clear() {
        tiles.clear();
        tileBytes = 0;
        idleTiles = 0;
    }
}
