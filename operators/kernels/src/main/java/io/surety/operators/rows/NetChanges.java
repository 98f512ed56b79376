package io.surety.operators.rows;

import io.surety.operators.stage.Row;
import java.util.ArrayList;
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

    /** A row that changes leaves, and then its new form enters. */
    void leave(Row row, int keyCount) {
        set(row.key(keyCount), row, null);
    }

    void enter(Row row, int keyCount) {
        set(row.key(keyCount), null, row);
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

    private void set(Row key, @Nullable Row replaced, @Nullable Row after) {
        Change known = byKey.get(key);
        Row before = known != null ? known.before : replaced;
        if (Objects.equals(before, after)) {
            byKey.remove(key);
        } else {
            byKey.put(key, new Change(before, after));
            entryBytes = Math.max(
                    entryBytes,
                    ENTRY_BYTES + 3 * Objects.requireNonNullElse(after, key).heapBytes());
        }
    }
}
