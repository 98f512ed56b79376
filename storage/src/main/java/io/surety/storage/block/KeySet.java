package io.surety.storage.block;

/**
 * A key id for each of {@code size} readings: one for each set bit, and the first {@code listedCount} of a list, which may
 * repeat ids.
 */
public record KeySet(int size, long[] bits, int[] listed, int listedCount) {
    private static final long[] NO_BITS = {};

    public static KeySet of(int[] ids, int size) {
        return new KeySet(size, NO_BITS, ids, size);
    }
}
