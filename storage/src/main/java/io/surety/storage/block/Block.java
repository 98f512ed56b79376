package io.surety.storage.block;

/**
 * One partition's readings for one closed slide, sorted by the stream's first value column. Arrays are shared, may be
 * longer than the block, and must not be changed.
 */
public interface Block {
    int size();

    /** Each reading's id in the partition's {@link KeyTable}. */
    int[] keyIds();

    /** A column that is not a key, by its index in the schema. Decoded on first use. */
    long[] column(int column);
}
