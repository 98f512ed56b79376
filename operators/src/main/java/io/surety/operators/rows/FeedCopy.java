package io.surety.operators.rows;

import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import java.util.HashMap;
import java.util.Map;

/** A reader's copy of one feed at every partition. It turns their items into the changes that stages take. */
final class FeedCopy {
    private final int keyCount;
    private final Map<Integer, Map<Row, Row>> partitions = new HashMap<>();
    private Changes pending = new Changes();

    FeedCopy(int keyCount) {
        this.keyCount = keyCount;
    }

    void apply(int partition, boolean base, RowChanges.Delta delta) {
        Map<Row, Row> before = partitions.computeIfAbsent(partition, _ -> new HashMap<>());
        Map<Row, Row> after = base ? HashMap.newHashMap(delta.upserted().size()) : before;
        for (Row key : delta.removedKeys()) {
            pending.replace(before.remove(key), null);
        }
        for (Row row : delta.upserted()) {
            Row key = row.key(keyCount);
            Row replaced = after.put(key, row);
            pending.replace(base ? before.remove(key) : replaced, row);
        }
        if (base) {
            before.values().forEach(row -> pending.add(row, -1));
            partitions.put(partition, after);
        }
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
