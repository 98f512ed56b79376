package io.surety.operators.rows;

import io.surety.operators.stage.Row;
import io.surety.operators.stage.RowMap;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a subscriber's rows. For one who gets them all every time, each is rendered once, and then only copied. */
final class JsonRows {
    private final List<ColumnType> keyTypes;
    private final List<ColumnType> columnTypes;
    // By key number, with null at a free one. There are no keys unless the last result was written whole.
    private List<byte @Nullable []> rendered = new ArrayList<>();
    private @Nullable RowMap keys;

    JsonRows(QueryPlan plan) {
        keyTypes = plan.gather().keys().stream().map(Column::type).toList();
        columnTypes = plan.columns().stream().map(Column::type).toList();
    }

    /** Takes the changes and writes {@code "rows":[...]} with every row. */
    void writeAll(BranchRows rows, ByteWriter json) {
        RowChanges.Delta changes = rows.takeChanges();
        if (keys == null) {
            keys = new RowMap(keyTypes.size());
            changes = new RowChanges.Delta(rows.rows(), List.of());
        }
        for (Row key : changes.removedKeys()) {
            int number = keys.find(key);
            keys.remove(number);
            rendered.set(number, null);
        }
        for (Row row : changes.upserted()) {
            int number = keys.numberOfKey(row);
            if (number == rendered.size()) {
                rendered.add(null);
            }
            rendered.set(number, render(row));
        }
        writeList("\"rows\":", rendered, json);
    }

    /** Takes the changes and writes them. */
    void writeChanges(BranchRows rows, ByteWriter json) {
        RowChanges.Delta changes = rows.takeChanges();
        keys = null;
        rendered = new ArrayList<>();
        writeList("\"rows\":", changes.upserted().stream().map(this::render).toList(), json);
        writeList(
                ",\"removed\":",
                changes.removedKeys().stream()
                        .map(key -> JsonValues.array(key, 0, keyTypes))
                        .toList(),
                json);
    }

    private byte[] render(Row row) {
        return JsonValues.array(row, keyTypes.size(), columnTypes);
    }

    private static void writeList(String field, List<? extends byte @Nullable []> items, ByteWriter json) {
        JsonValues.write(json, field + "[");
        int start = json.size();
        for (byte[] item : items) {
            if (item != null) {
                JsonValues.write(json.size() == start ? json : json.putByte(','), item);
            }
        }
        json.putByte(']');
    }
}
