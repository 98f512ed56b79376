package io.surety.operators.keyed.group;

import io.surety.operators.stage.KeyNumbers;
import io.surety.operators.stage.Rows;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** Dense numbers for group keys. A number is reused once nothing holds it and it has been reclaimed. */
final class GroupNumbers {
    private final KeyNumbers keys;
    private final LongArrayList holders = new LongArrayList();
    private final IntArrayList released = new IntArrayList();
    private final BitSet isReleased = new BitSet();

    GroupNumbers(int keyCount) {
        keys = new KeyNumbers(keyCount);
    }

    void copyFrom(GroupNumbers other) {
        keys.copyFrom(other.keys);
        holders.addAll(other.holders);
        released.addAll(other.released);
        isReleased.or(other.isReleased);
    }

    /** Each key's number, which is new if it had none. */
    int[] numbersOf(Rows some) {
        int[] numbers = keys.numbersOf(some);
        while (holders.size() < keys.limit()) {
            holders.add(0);
        }
        return numbers;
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

    Rows keysOf(int[] numbers, int count) {
        return keys.keysOf(numbers, count);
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
