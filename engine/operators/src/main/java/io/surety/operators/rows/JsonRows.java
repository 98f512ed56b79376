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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a result's rows and keys as JSON. */
final class JsonRows {
    private static final int MAX_LINE_BYTES = Integer.MAX_VALUE - 64;
    /** Room for the end of the line, so that the writer need not grow again. */
    private static final int TAIL_BYTES = 8;

    /** The writer's array, and the line that is copied from it. */
    private static final int LINE_COPIES = 2;

    private static final int SAMPLED_ROWS = 64;

    private static final int ROWS_A_PIECE = 1024;

    private record Field(String name, List<? extends byte @Nullable []> items) {}

    private final Growth growth;
    private final List<ColumnType> keyTypes;
    private final List<ColumnType> columnTypes;

    JsonRows(QueryPlan plan, Growth growth) {
        this.growth = growth;
        keyTypes = plan.gather().keys().stream().map(Column::type).toList();
        columnTypes = plan.columns().stream().map(Column::type).toList();
    }

    int keyCount() {
        return keyTypes.size();
    }

    /** Writes {@code "rows":[...],"removed":[...],"withheld":[...]}. */
    void writeChanges(RowChanges.Delta changes, Predicate<Row> withheld, ByteWriter json) {
        writeFields(
                json,
                field("\"rows\":", changes.upserted().stream().map(this::render)),
                field(",\"removed\":", changes.removedKeys().stream().map(this::renderKey)),
                field(
                        ",\"withheld\":",
                        changes.removedKeys().stream().filter(withheld).map(this::renderKey)));
    }

    /** Writes {@code "rows":[...]}. It keeps no object for each row, since the collector would copy them all in one pause. */
    void writeOnce(List<Row> rows, ByteWriter json) {
        Stream<byte[]> pieces = IntStream.range(0, Math.ceilDiv(rows.size(), ROWS_A_PIECE))
                .map(piece -> piece * ROWS_A_PIECE)
                .mapToObj(from -> {
                    ByteWriter piece = new ByteWriter();
                    for (Row row : rows.subList(from, Math.min(rows.size(), from + ROWS_A_PIECE))) {
                        JsonValues.write(piece.size() == 0 ? piece : piece.putByte(','), render(row));
                    }
                    return piece.toBytes();
                });
        writeFields(json, field("\"rows\":", pieces));
    }

    /** Refuses at once what would keep the view's other readers waiting until most of it had been rendered. */
    void foreseeLineOf(List<Row> rows) {
        if (rows.size() > SAMPLED_ROWS * SAMPLED_ROWS) {
            long shortest = IntStream.range(0, SAMPLED_ROWS)
                    .map(sample -> render(rows.get(sample * (rows.size() / SAMPLED_ROWS))).length)
                    .min()
                    .orElseThrow();
            growth.foresee((1 + LINE_COPIES) * shortest * rows.size());
        }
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
                byte[] text = render(row);
                growth.expect(row.heapBytes() + HeapSize.of(text));
                set(number, text);
            }
        }

        /** Writes {@code "rows":[...]}. */
        void write(ByteWriter json) {
            writeFields(json, new Field("\"rows\":", rows));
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

    private byte[] renderKey(Row key) {
        return JsonValues.array(key, 0, keyTypes);
    }

    private Field field(String name, Stream<byte[]> texts) {
        List<byte[]> items = new ArrayList<>();
        texts.forEach(text -> {
            growth.borrow(HeapSize.of(text) + 2 * HeapSize.REFERENCE);
            items.add(text);
        });
        return new Field(name, items);
    }

    private void writeFields(ByteWriter json, Field... fields) {
        long bytes = TAIL_BYTES;
        for (Field field : fields) {
            bytes += field.name.length() + "[]".length();
            for (byte[] item : field.items) {
                bytes += item == null ? 0 : item.length + 1;
            }
        }
        if (json.size() + bytes > MAX_LINE_BYTES) {
            throw new ViewTooLargeException();
        }
        growth.expect(LINE_COPIES * bytes);
        json.reserve((int) bytes);
        for (Field field : fields) {
            writeList(field, json);
        }
    }

    private static void writeList(Field field, ByteWriter json) {
        JsonValues.write(json, field.name + "[");
        int start = json.size();
        for (byte[] item : field.items) {
            if (item != null) {
                JsonValues.write(json.size() == start ? json : json.putByte(','), item);
            }
        }
        json.putByte(']');
    }
}
