package io.surety.operators.keyed.group;

import io.surety.operators.stage.Row;
import io.surety.operators.stage.RowMap;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** Dense numbers for group keys. A number is reused once nothing holds it and it has been reclaimed. */
final class GroupNumbers {
    private final RowMap keys;
    private final LongArrayList holders = new LongArrayList();
    private final IntArrayList released = new IntArrayList();
    private final BitSet isReleased = new BitSet();

    GroupNumbers(int keyCount) {
        keys = new RowMap(keyCount);
    }

    void copyFrom(GroupNumbers other) {
        keys.copyFrom(other.keys);
        holders.addAll(other.holders);
        released.addAll(other.released);
        isReleased.or(other.isReleased);
    }

    /** A key's number, which is new if it had none. */
    int numberOf(Row key) {
        int number = keys.numberOfKey(key);
        if (number == holders.size()) {
            holders.add(0);
        }
        return number;
    }

    void hold(int number, int delta) {
        long count = holders.getLong(number) + delta;
        holders.set(number, count);
        if (count == 0 && !isReleased.get(number)) {
            isReleased.set(number);
            released.add(number);
        }
    }

    int limit() {
        return keys.limit();
    }

    Row newRow(int number, int width) {
        return keys.key(number, width);
    }

    long heapBytes() {
        return keys.heapBytes() + HeapSize.of(holders) + HeapSize.of(released) + isReleased.size() / Byte.SIZE;
    }

    void reclaim(IntPredicate kept) {
        for (int index = released.size() - 1; index >= 0; index--) {
            int number = released.getInt(index);
            if (holders.getLong(number) == 0) {
                if (kept.test(number)) {
                    continue;
                }
                keys.remove(number);
            }
            isReleased.clear(number);
            released.set(index, released.topInt());
            released.popInt();
        }
    }
}
