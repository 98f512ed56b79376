package io.surety.operators.keyed.group;

import io.surety.operators.stage.Row;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Dense numbers for group keys. A number is reused once nothing holds it and it has been reclaimed. */
final class GroupNumbers {
    private static final int ABSENT = -1;

    private final Object2IntOpenHashMap<Row> numbers = new Object2IntOpenHashMap<>();
    private final List<Row> keys = new ArrayList<>();
    private final LongArrayList holders = new LongArrayList();
    private final IntArrayList released = new IntArrayList();
    private final IntArrayList free = new IntArrayList();

    /** A key's number, which is new if it had none. */
    int numberOf(Row key) {
        int number = numbers.getOrDefault(key, ABSENT);
        if (number != ABSENT) {
            return number;
        }
        if (free.isEmpty()) {
            number = keys.size();
            keys.add(key);
            holders.add(0);
        } else {
            number = free.popInt();
            keys.set(number, key);
        }
        numbers.put(key, number);
        return number;
    }

    void hold(int number, int delta) {
        long count = holders.getLong(number) + delta;
        holders.set(number, count);
        if (count == 0) {
            released.add(number);
        }
    }

    int limit() {
        return keys.size();
    }

    Row newRow(int number, int width) {
        Row key = keys.get(number);
        return key.prefix(key.width(), width);
    }

    void reclaim() {
        while (!released.isEmpty()) {
            int number = released.popInt();
            if (holders.getLong(number) == 0 && numbers.remove(keys.get(number), number)) {
                free.add(number);
            }
        }
    }
}
