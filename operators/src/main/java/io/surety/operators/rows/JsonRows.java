package io.surety.operators.rows;

import io.surety.operators.stage.Row;
import io.surety.operators.stage.RowMap;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.HeapSize;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a result's rows and keys as JSON. */
final class JsonRows {
    private final List<ColumnType> keyTypes;
    private final List<ColumnType> columnTypes;

    JsonRows(QueryPlan plan) {
        keyTypes = plan.gather().keys().stream().map(Column::type).toList();
        columnTypes = plan.columns().stream().map(Column::type).toList();
    }

    int keyCount() {
        return keyTypes.size();
    }

    /** Writes {@code "rows":[...],"removed":[...],"withheld":[...]}. */
    void writeChanges(RowChanges.Delta changes, Predicate<Row> withheld, ByteWriter json) {
        writeList("\"rows\":", changes.upserted().stream().map(this::render).toList(), json);
        writeKeys(",\"removed\":", changes.removedKeys().stream(), json);
        writeKeys(",\"withheld\":", changes.removedKeys().stream().filter(withheld), json);
    }

    /** Rows that are written again and again. Each is rendered once, and then only copied. */
    final class Rendered {
        private final RowMap keys = new RowMap(keyCount());
        // By key number, with null at a free one.
        private final List<byte @Nullable []> rows = new ArrayList<>();
        private long textBytes;

        void update(RowChanges.Delta changes) {
            for (Row key : changes.removedKeys()) {
                int number = keys.find(key);
                keys.remove(number);
                set(number, null);
            }
            for (Row row : changes.upserted()) {
                int number = keys.numberOfKey(row);
                if (number == rows.size()) {
                    rows.add(null);
                }
                set(number, render(row));
            }
        }

        /** Writes {@code "rows":[...]}. */
        void write(ByteWriter json) {
            writeList("\"rows\":", rows, json);
        }

        boolean isEmpty() {
            return textBytes == 0;
        }

        long heapBytes() {
            return keys.heapBytes() + HeapSize.ofArray(rows.size(), HeapSize.REFERENCE) + textBytes;
        }

        private void set(int number, byte @Nullable [] row) {
            textBytes += HeapSize.of(row) - HeapSize.of(rows.set(number, row));
        }
    }

    private byte[] render(Row row) {
        return JsonValues.array(row, keyCount(), columnTypes);
    }

    private void writeKeys(String field, Stream<Row> keys, ByteWriter json) {
        writeList(field, keys.map(key -> JsonValues.array(key, 0, keyTypes)).toList(), json);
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
