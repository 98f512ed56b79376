package io.surety.storage.block;

import org.jspecify.annotations.Nullable;

/**
 * The array of key ids of the block that last left the cache, kept for the next to be decoded. Fresh ones would be the
 * largest part of what the garbage collector copies.
 */
final class SpareIds {
    private int @Nullable [] spare;

    void give(int[] ids) {
        spare = ids;
    }

    /** An array for so many rows or more, with any content. */
    int[] take(int rows) {
        int[] ids = spare;
        spare = null;
        return ids != null && ids.length >= rows && ids.length / 2 <= rows ? ids : new int[rows + rows / 32];
    }
}
