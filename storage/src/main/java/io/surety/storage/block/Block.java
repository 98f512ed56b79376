package io.surety.storage.block;

import java.util.function.IntToLongFunction;
import java.util.function.ObjIntConsumer;

/**
 * One partition's readings for one closed slide, sorted by the stream's first value column. Arrays are shared, may be
 * longer than the block, and must not be changed.
 */
public interface Block {
    int size();

    /** Each reading's id in the partition's {@link KeyTable}. The array holds until another block is read or closed. */
    int[] keyIds();

    /** A column that is not a key, by its index in the schema. Decoded on first use. */
    long[] column(int column);

    /** The same values in order, a piece at a time, with no array for them all. The consumer must not keep a piece. */
    default void forEachPiece(int column, ObjIntConsumer<long[]> valuesAndCount) {
        valuesAndCount.accept(column(column), size());
    }

    /** The same values for a reader that takes rows in rising order. Nothing that it decodes stays with the block. */
    default IntToLongFunction inOrder(int column) {
        return byRow(column);
    }

    /**
     * The same values by row. For the column that the block is sorted by, this decodes only around the rows asked for, and
     * nothing for rows that are multiples of a large power of two.
     */
    default IntToLongFunction byRow(int column) {
        long[] values = column(column);
        return row -> values[row];
    }
}
