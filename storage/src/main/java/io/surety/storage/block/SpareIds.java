package io.surety.storage.block;

import io.surety.storage.HeapSize;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The arrays of key ids of the blocks that last left the cache, kept for the next to be decoded. Fresh ones would be the
 * largest part of what the garbage collector copies.
 */
final class SpareIds {
    /** A manual clock closes several slides at once. */
    private static final int MAX_KEPT = 6;

    private final Deque<int[]> kept = new ArrayDeque<>();

    void give(int[] ids) {
        kept.add(ids);
        if (kept.size() > MAX_KEPT) {
            kept.remove();
        }
    }

    /** An array for so many rows or more, with any content. */
    int[] take(int rows) {
        int[] ids = kept.pollLast();
        return ids != null && ids.length >= rows && ids.length / 2 <= rows ? ids : new int[rows + rows / 32];
    }

    long heapBytes() {
        return kept.stream().mapToLong(HeapSize::of).sum();
    }

    void clear() {
        kept.clear();
    }
}
