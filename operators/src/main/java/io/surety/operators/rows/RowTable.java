package io.surety.operators.rows;

import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Rows by their key, which can tell their net change since it was last taken. */
final class RowTable {
    private final int keyCount;
    private final Map<Row, Entry> entries = new HashMap<>();
    private Set<Entry> touched = new LinkedHashSet<>();
    private int size;

    private static final class Entry {
        final Row key;

        @Nullable
        Row row;

        @Nullable
        Row taken;

        Entry(Row key) {
            this.key = key;
        }
    }

    RowTable(int keyCount) {
        this.keyCount = keyCount;
    }

    int size() {
        return size;
    }

    void apply(Changes changes, Predicate<Row> wanted) {
        for (int index = 0; index < changes.size(); index++) {
            Row row = changes.row(index);
            if (!wanted.test(row)) {
                continue;
            }
            boolean enters = changes.sign(index) > 0;
            Entry entry = entries.computeIfAbsent(row.key(keyCount), Entry::new);
            if (enters ? entry.row != null : !row.equals(entry.row)) {
                throw new IllegalStateException(row + (enters ? " entered" : " left") + " a table with " + entry.row);
            }
            entry.row = enters ? row : null;
            size += changes.sign(index);
            // A row that came and went between two takes leaves nothing, however rarely they come.
            if (entry.row == null && entry.taken == null) {
                entries.remove(entry.key);
                touched.remove(entry);
            } else {
                touched.add(entry);
            }
        }
    }

    RowChanges.Delta takeChanges() {
        List<Row> upserted = new ArrayList<>();
        List<Row> removedKeys = new ArrayList<>();
        for (Entry entry : touched) {
            if (entry.row == null) {
                entries.remove(entry.key);
                removedKeys.add(entry.key);
            } else if (!Objects.equals(entry.row, entry.taken)) {
                upserted.add(entry.row);
            }
            entry.taken = entry.row;
        }
        touched = new LinkedHashSet<>();
        Collections.sort(upserted);
        Collections.sort(removedKeys);
        return new RowChanges.Delta(upserted, removedKeys);
    }

    /** The keys that had rows when the changes were last taken, in order. */
    List<Row> takenKeys() {
        return entries.values().stream()
                .filter(entry -> entry.taken != null)
                .map(entry -> entry.key)
                .sorted()
                .toList();
    }

    /** Every row, in key order. */
    List<Row> rows() {
        List<Row> rows = new ArrayList<>(size);
        for (Entry entry : entries.values()) {
            if (entry.row != null) {
                rows.add(entry.row);
            }
        }
        Collections.sort(rows);
        return rows;
    }
}
