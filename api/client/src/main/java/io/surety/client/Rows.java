package io.surety.client;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.List;

/** Fills batches from plain Java values. */
public final class Rows {
    private Rows() {}

    /**
     * Adds a row, with a value for each column in the stream's order: an {@link Instant} for TIMESTAMP, a string for
     * VARCHAR, and any {@link Number} for BIGINT and DECIMAL, rounded half away from zero.
     *
     * @throws IllegalArgumentException naming the column; the batch is then unchanged
     */
    public static void add(ReadingBatch batch, Object... values) {
        List<Column> columns = batch.schema().columns();
        if (values.length != columns.size()) {
            throw new IllegalArgumentException(values.length + " values for the columns "
                    + columns.stream().map(Column::name).toList());
        }
        int row = batch.addRow();
        for (int index = 0; index < values.length; index++) {
            Column column = columns.get(index);
            try {
                if (column.type().kind() == ColumnType.Kind.VARCHAR && values[index] instanceof String text) {
                    batch.strings(index)[row] = text;
                } else {
                    long value = toLong(column.type(), values[index]);
                    batch.longs(index)[row] = value;
                }
            } catch (ArithmeticException | IllegalArgumentException e) {
                batch.truncate(row);
                throw new IllegalArgumentException(
                        "column " + column.name() + ": " + values[index] + " does not fit " + column.type(), e);
            }
        }
    }

    /** Refuses texts that a batch cannot carry, before they are merged with other callers' readings. */
    static void checkTexts(ReadingBatch batch) {
        List<Column> columns = batch.schema().columns();
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).type().kind() != ColumnType.Kind.VARCHAR) {
                continue;
            }
            for (int row = 0; row < batch.size(); row++) {
                String text = batch.strings(index)[row];
                String problem = text == null ? "is null" : ReadingBatch.problemWithText(text);
                if (problem != null) {
                    throw new IllegalArgumentException(
                            "column " + columns.get(index).name() + " of row " + row + " " + problem);
                }
            }
        }
    }

    private static long toLong(ColumnType type, Object value) {
        if (type.kind() == ColumnType.Kind.TIMESTAMP && value instanceof Instant time) {
            return time.toEpochMilli();
        }
        if ((type.kind() == ColumnType.Kind.BIGINT || type.kind() == ColumnType.Kind.DECIMAL)
                && value instanceof Number number) {
            return new BigDecimal(number.toString())
                    .setScale(type.scale(), RoundingMode.HALF_UP)
                    .unscaledValue()
                    .longValueExact();
        }
        throw new IllegalArgumentException("wrong Java type");
    }
}
