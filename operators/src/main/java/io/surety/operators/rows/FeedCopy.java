package io.surety.operators.rows;

import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import io.surety.operators.stage.RowMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** A reader's copy of one feed at every partition. It turns their items into the changes that stages take. */
final class FeedCopy {
    private final int keyCount;
    private final Predicate<Row> wanted;
    private final Map<Integer, RowMap> partitions = new HashMap<>();
    private Changes pending = new Changes();
    private long size;

    FeedCopy(int keyCount, Predicate<Row> wanted) {
        this.wanted = wanted;
        this.keyCount = keyCount;
    }

    void apply(int partition, boolean base, RowChanges.Delta delta) {
        RowMap rows = partitions.computeIfAbsent(partition, _ -> new RowMap(keyCount));
        for (Row key : delta.removedKeys()) {
            remove(rows, rows.find(key));
        }
        BitSet upserted = new BitSet();
        for (Row row : delta.upserted()) {
            if (!wanted.test(row)) {
                continue;
            }
            int number = rows.find(row);
            if (number == RowMap.ABSENT) {
                pending.add(row, 1);
                number = rows.add(row);
                size++;
            } else {
                pending.replace(rows.get(number), row);
                rows.replace(number, row);
            }
            upserted.set(number);
        }
        for (int number = 0; base && number < rows.limit(); number++) {
            if (!upserted.get(number)) {
                remove(rows, number);
            }
        }
    }

    private void remove(RowMap rows, int number) {
        if (number != RowMap.ABSENT && rows.has(number)) {
            pending.add(rows.get(number), -1);
            rows.remove(number);
            size--;
        }
    }

    boolean isEmpty() {
        return size == 0;
    }

    int pendingChanges() {
        return pending.size();
    }

    Changes takeChanges() {
        Changes taken = pending;
        pending = new Changes();
        return taken;
    }
}
