package io.surety.operators.rows;

import io.surety.operators.stage.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the changes of several results add up to, for a subscriber who is not sent each of them. */
public final class NetChanges {
    private static final int ENTRY_BYTES = 64;

    /** Null stands for no row. */
    private record Change(@Nullable Row before, @Nullable Row after) {}

    private final SortedMap<Row, Change> byKey = new TreeMap<>();
    private long entryBytes;

    /** {@code replaced} has the earlier form of each row that changes or leaves, in key order. */
    void add(RowChanges.Delta changes, List<Row> replaced, int keyCount, Growth growth) {
        changes.removedKeys().forEach(key -> set(key, null, replaced, growth));
        changes.upserted().forEach(row -> set(row.key(keyCount), row, replaced, growth));
    }

    RowChanges.Delta take() {
        RowChanges.Delta net = new RowChanges.Delta(new ArrayList<>(), new ArrayList<>());
        byKey.forEach((key, change) -> {
            if (change.after == null) {
                net.removedKeys().add(key);
            } else {
                net.upserted().add(change.after);
            }
        });
        clear();
        return net;
    }

    public void clear() {
        byKey.clear();
    }

    long heapBytes() {
        return byKey.size() * entryBytes;
    }

    private void set(Row key, @Nullable Row after, List<Row> replaced, Growth growth) {
        Change known = byKey.get(key);
        Row before = known != null
                ? known.before
                : RowKeys.startingWith(key, replaced).stream().findFirst().orElse(null);
        if (Objects.equals(before, after)) {
            byKey.remove(key);
        } else {
            entryBytes = Math.max(
                    entryBytes,
                    ENTRY_BYTES + 3 * Objects.requireNonNullElse(after, key).heapBytes());
            growth.expect(entryBytes);
            byKey.put(key, new Change(before, after));
        }
    }
}
