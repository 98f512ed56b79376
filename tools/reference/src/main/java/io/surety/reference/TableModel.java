package io.surety.reference;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A table as every row that it ever saved. A row maps its columns to their values, and lacks those that are null. */
public final class TableModel {
    private final String keyColumn;
    private final Map<Object, NavigableMap<Long, Map<String, Object>>> versions = new HashMap<>();

    public TableModel(String keyColumn) {
        this.keyColumn = keyColumn;
    }

    public String keyColumn() {
        return keyColumn;
    }

    /** With no values, it deletes the key. */
    public void save(long timeMs, Object key, Map<String, Object> values) {
        versions.computeIfAbsent(key, _ -> new TreeMap<>()).putIfAbsent(timeMs, values);
    }

    /** The values that go with another row's key at a time: one set or none. */
    List<Map<String, Object>> asOf(long timeMs, Map<String, Object> row) {
        Map.Entry<Long, Map<String, Object>> newest =
                versions.getOrDefault(row.get(keyColumn), new TreeMap<>()).floorEntry(timeMs);
        return newest == null || newest.getValue().isEmpty() ? List.of() : List.of(newest.getValue());
    }
}
