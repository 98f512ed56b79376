package io.surety.storage.block;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * What a store's open slides share. The arrays of closed slides are kept for the next ones: an open slide lives for seconds,
 * so fresh ones would each be copied by the garbage collector, and then be left as garbage in its old generation.
 */
final class Spares {
    /** Arrays that have lain unused for so many closes are given up. A manual clock closes several slides at once. */
    private static final int MOST_IDLE_CLOSES = 32;

    private final Deque<int[]> halves = new ArrayDeque<>();
    private int idleHalves;
    private int closes;

    // Days of seconds may be open, so those with no rows of a kind share these. Nothing is added to them.
    final PlacedRows nonePlaced;
    final ListedRows noneListed;

    /** Whether readings may be {@link PlacedRows placed}. */
    boolean placing = true;

    Spares(BlockColumns layout) {
        nonePlaced = new PlacedRows(layout, this);
        noneListed = new ListedRows(layout);
    }

    void takeOver(PlacedRows closed) {
        if (++closes % MOST_IDLE_CLOSES == 0) {
            for (; idleHalves > 0; idleHalves--) {
                halves.removeFirst();
            }
            idleHalves = halves.size();
        }
        halves.addAll(closed.halves());
    }

    /** All zeros. */
    int[] takeHalf() {
        int[] half = halves.pollLast();
        if (half == null) {
            return new int[Tiles.KEYS];
        }
        idleHalves = Math.min(idleHalves, halves.size());
        Arrays.fill(half, 0);
        return half;
    }

    long heapBytes() {
        return halves.size() * OpenTile.HALF_BYTES;
    }

    void clear() {
        halves.clear();
        idleHalves = 0;
    }
}
