package io.surety.storage.block;

import io.surety.storage.column.ValueCounter;
import io.surety.storage.column.ValueSample;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * One partition's readings for one closed slide, in no promised order. A column is named by its index in the schema, and
 * is not a key. Arrays are shared, may be longer than the block, and must not be changed.
 *
 * <p>{@link #keyIds} and {@link #column} decode every row. A stored block answers the rest at a fraction of that cost.
 */
public interface Block {
    int size();

    /** Each reading's id in the partition's {@link KeyTable}. */
    int[] keyIds();

    long[] column(int column);

    default KeySet keys() {
        return KeySet.of(keyIds(), size());
    }

    /** The keys of the readings whose column lies in [low, high]. */
    default KeySet keysBetween(int column, long low, long high) {
        return between(column, low, high).keys();
    }

    /** The readings whose column lies in [low, high]. */
    default Block between(int column, long low, long high) {
        return ListedBlock.between(this, column, keyIds(), column(column), 0, size(), low, high);
    }

    /** The readings of some keys. */
    default Block ofKeys(BitSet ids) {
        int[] all = keyIds();
        int[] rows = IntStream.range(0, size()).filter(row -> ids.get(all[row])).toArray();
        return new ListedBlock(ListedBlock.gather(all, rows), column -> ListedBlock.gather(column(column), rows));
    }

    /** A few of a column's values, sorted. */
    default long[] sample(int column) {
        long[] values = column(column);
        return ValueSample.of(row -> values[row], size(), size());
    }

    default void countValues(int column, ValueCounter.Sink sink) {
        new ValueCounter().count(column(column).clone(), size(), sink);
    }

    /** The heap that it takes so far. */
    default long heapBytes() {
        return 0;
    }
}
