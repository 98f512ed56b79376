package io.surety.operators.rows;

import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A reader's copy of one feed at every partition. It turns their items into the changes that stages take. */
final class FeedCopy {
    private final int keyCount;
    private final List<Map<Row, Row>> partitions = new ArrayList<>();
    private Changes pending = new Changes();

    FeedCopy(int keyCount, int partitionCount) {
        this.keyCount = keyCount;
        for (int partition = 0; partition < partitionCount; partition++) {
            partitions.add(new HashMap<>());
        }
    }

    void apply(int partition, boolean base, RowChanges.Delta delta) {
        Map<Row, Row> before = partitions.get(partition);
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
            partitions.set(partition, after);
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
