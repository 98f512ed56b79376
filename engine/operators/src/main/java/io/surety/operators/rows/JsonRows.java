package io.surety.operators.rows;

import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import io.surety.operators.stage.Rows;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.HeapSize;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Writes a result's rows and keys as JSON. */
final class JsonRows {
    private static final int MAX_LINE_BYTES = Integer.MAX_VALUE - 64;
    /** Room for the end of the line, so that the writer need not grow again. */
    private static final int TAIL_BYTES = 8;

    /** The writer's array, and the line that is copied from it. */
    private static final int LINE_COPIES = 2;

    private static final int SAMPLED_ROWS = 64;

    /** A line is written in pieces of about this size, each of which is asked for. */
    private static final int PIECE_BYTES = 64 << 10;

    private static final int ROWS_AT_A_TIME = 32;

    private record Field(String name, List<byte[]> items) {}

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
        Rows upserted = Rows.from(changes.upserted());
        Rows removed = Rows.from(changes.removedKeys());
        Rows hidden = Changes.of(removed, -1)
                .where(row -> withheld.test(removed.get(row)))
                .rows();
        JsonArrays keys = new JsonArrays(0, keyTypes, removed.size());
        writeFields(
                json,
                field("\"rows\":", Stream.of(upserted), new JsonArrays(keyCount(), columnTypes, upserted.size())),
                field(",\"removed\":", Stream.of(removed), keys),
                field(",\"withheld\":", Stream.of(hidden), keys));
    }

    /** Writes {@code "rows":[...]}. The count is only a hint. */
    void writeAll(Stream<Rows> rows, int count, ByteWriter json) {
        writeFields(json, field("\"rows\":", rows, new JsonArrays(keyCount(), columnTypes, count)));
    }

    /** Refuses at once what would keep the view's other readers waiting until most of it had been written. */
    void foreseeLineOf(int count, IntFunction<Rows> sampleOf) {
        if (count > SAMPLED_ROWS * SAMPLED_ROWS) {
            Rows sample = sampleOf.apply(SAMPLED_ROWS);
            JsonArrays arrays = new JsonArrays(keyCount(), columnTypes, SAMPLED_ROWS);
            ByteWriter text = new ByteWriter();
            long shortest = Long.MAX_VALUE;
            for (int row = 0; row < SAMPLED_ROWS; row++) {
                text.resize(0);
                arrays.write(sample, row, row + 1, text);
                shortest = Math.min(shortest, text.size());
            }
            growth.foresee((1 + LINE_COPIES) * shortest * count);
        }
    }

    private Field field(String name, Stream<Rows> all, JsonArrays arrays) {
        List<byte[]> items = new ArrayList<>();
        ByteWriter piece = new ByteWriter();
        all.forEachOrdered(rows -> {
            for (int from = 0; from < rows.size(); from += ROWS_AT_A_TIME) {
                int to = Math.min(rows.size(), from + ROWS_AT_A_TIME);
                arrays.write(rows, from, to, piece.size() == 0 ? piece : piece.putByte(','));
                if (piece.size() >= PIECE_BYTES) {
                    items.add(take(piece));
                }
            }
        });
        if (piece.size() > 0) {
            items.add(take(piece));
        }
        return new Field(name, items);
    }

    private byte[] take(ByteWriter piece) {
        growth.borrow(HeapSize.ofArray(piece.size(), 1));
        byte[] text = piece.toBytes();
        piece.resize(0);
        return text;
    }

    private void writeFields(ByteWriter json, Field... fields) {
        long bytes = TAIL_BYTES;
        for (Field field : fields) {
            bytes += field.name.length() + "[]".length();
            for (byte[] item : field.items) {
                bytes += item.length + 1;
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
            JsonValues.write(json.size() == start ? json : json.putByte(','), item);
        }
        json.putByte(']');
    }
}
