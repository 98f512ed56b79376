package io.surety.operators.rows;

import io.surety.operators.stage.Row;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.QueryPlan;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The rows that a subscriber was last told of. Each is rendered once, so writing them all only copies bytes. */
final class JsonRows {
    private final List<ColumnType> keyTypes;
    private final List<ColumnType> columnTypes;
    private final Object2IntOpenHashMap<Row> slotOfKey = new Object2IntOpenHashMap<>();
    private final List<Row> keys = new ArrayList<>();
    private final List<byte[]> rendered = new ArrayList<>();

    JsonRows(QueryPlan plan) {
        keyTypes = plan.gather().keys().stream().map(Column::type).toList();
        columnTypes = plan.columns().stream().map(Column::type).toList();
        slotOfKey.defaultReturnValue(-1);
    }

    /** Applies the changes and writes {@code "rows":[...]} with every row. */
    void writeAll(RowChanges.Delta changes, ByteWriter json) {
        changes.removedKeys().forEach(this::remove);
        changes.upserted().forEach(this::put);
        writeList("\"rows\":", rendered, json);
    }

    /** Applies the changes and writes them. */
    void writeChanges(RowChanges.Delta changes, ByteWriter json) {
        changes.removedKeys().forEach(this::remove);
        writeList("\"rows\":", changes.upserted().stream().map(this::put).toList(), json);
        writeList(
                ",\"removed\":",
                changes.removedKeys().stream()
                        .map(key -> JsonValues.array(key, 0, keyTypes))
                        .toList(),
                json);
    }

    private byte[] put(Row row) {
        byte[] json = JsonValues.array(row, keyTypes.size(), columnTypes);
        Row key = row.key(keyTypes.size());
        int slot = slotOfKey.putIfAbsent(key, keys.size());
        if (slot < 0) {
            keys.add(key);
            rendered.add(json);
        } else {
            rendered.set(slot, json);
        }
        return json;
    }

    private void remove(Row key) {
        int slot = slotOfKey.removeInt(key);
        Row lastKey = keys.removeLast();
        byte[] lastJson = rendered.removeLast();
        if (slot < keys.size()) {
            keys.set(slot, lastKey);
            rendered.set(slot, lastJson);
            slotOfKey.put(lastKey, slot);
        }
    }

    private static void writeList(String field, List<byte[]> items, ByteWriter json) {
        JsonValues.write(json, field + "[");
        for (int index = 0; index < items.size(); index++) {
            if (index > 0) {
                json.putByte(',');
            }
            JsonValues.write(json, items.get(index));
        }
        json.putByte(']');
    }
}
