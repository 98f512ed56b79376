package io.surety.operators.rows;

import io.surety.operators.stage.Row;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.QueryPlan;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a result's rows and keys as JSON. */
final class JsonRows {
    /** So few rows are read by people, who like them in order. More are written as their partitions hold them. */
    private static final int MAX_SORTED = 1_024;

    private static final int SAMPLED_ROWS = 256;

    private final SortedRows.Shape shape;
    private final ColumnType[] types;
    private final JsonValues values = new JsonValues();

    JsonRows(QueryPlan plan) {
        shape = new SortedRows.Shape(
                Stream.concat(plan.gather().keys().stream(), plan.columns().stream())
                        .map(Column::type)
                        .toList(),
                plan.gather().keys().size());
        types = shape.types().toArray(ColumnType[]::new);
    }

    /** The key's columns, then the result's. */
    SortedRows.Shape shape() {
        return shape;
    }

    JsonValues values() {
        return values;
    }

    /** Writes {@code "rows":[...]}. */
    void writeRows(List<SortedRows.Run> rows, ByteWriter json) {
        write("\"rows\":", rows, shape.keyCount(), types.length, json);
    }

    /** Writes {@code ,"removed":[...],"withheld":[...]}. */
    void writeRemoved(List<SortedRows.Run> rows, @Nullable Predicate<Row> withheld, ByteWriter json) {
        write(",\"removed\":", rows, 0, shape.keyCount(), json);
        List<SortedRows.Run> hidden = withheld == null
                ? List.of()
                : rows.stream().map(run -> runOf(run.shown().filter(withheld))).toList();
        write(",\"withheld\":", hidden, 0, shape.keyCount(), json);
    }

    /** Of rows, or only keys, that are in order. */
    SortedRows.Run runOf(Stream<Row> rows) {
        return SortedRows.of(shape, rows.toList(), SortedRows.SHOWN).all();
    }

    private void write(String field, List<SortedRows.Run> runs, int first, int end, ByteWriter json) {
        long total = runs.stream().mapToLong(SortedRows.Run::size).sum();
        boolean sorts = total <= MAX_SORTED
                && runs.stream().filter(run -> run.size() > 0).count() > 1;
        JsonValues.write(json, field + "[");
        int start = json.size();
        int written = 0;
        for (SortedRows.Run run : sorts
                ? List.of(runOf(runs.stream().flatMap(SortedRows.Run::shown).sorted()))
                : runs) {
            for (int index = run.from(); index < run.to(); index++) {
                if (run.rows().isShown(index)) {
                    writeRow(run.rows(), index, first, end, written++ == 0 ? json : json.putByte(','));
                    if (written == SAMPLED_ROWS) {
                        // Doubling its way to a long line would copy it twice over.
                        var _ = json.reserve(
                                Math.clamp((json.size() - start) * total / SAMPLED_ROWS * 9 / 8, 0, 1 << 30));
                    }
                }
            }
        }
        json.putByte(']');
    }

    private void writeRow(SortedRows rows, int index, int first, int end, ByteWriter json) {
        json.putByte('[');
        for (int column = first; column < end; column++) {
            values.write(rows.column(column), index, types[column], column == first ? json : json.putByte(','));
        }
        json.putByte(']');
    }
}
