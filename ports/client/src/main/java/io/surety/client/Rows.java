package io.surety.client;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Spaces;
import io.surety.protocol.StreamSchema;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fills batches from plain Java values. */
public final class Rows {
    private Rows() {}

    /**
     * Adds a row, with a value for each column in the stream's order: an {@link Instant} for TIMESTAMP, a string for
     * VARCHAR, and any {@link Number} for BIGINT and DECIMAL, rounded half away from zero. A key or sequence must fit as it is.
     * A table's values may be null. So may a stream's columns that are declared NULL, which may also be left off the end.
     *
     * @throws IllegalArgumentException naming the column; the batch is then unchanged
     */
    public static void add(ReadingBatch batch, @Nullable Object... values) {
        List<Column> columns = batch.schema().columns();
        if (values.length < batch.schema().requiredColumns() || values.length > columns.size()) {
            throw new IllegalArgumentException(values.length + " values for the columns "
                    + columns.stream().map(Column::name).toList());
        }
        int row = batch.addRow();
        for (int index = 0; index < values.length; index++) {
            set(batch, row, index, values[index]);
        }
    }

    /** One row that has only a key, with its texts cleaned. */
    static ReadingBatch ofKey(StreamSchema schema, Object... key) {
        if (key.length != schema.keyColumns().size()) {
            throw new IllegalArgumentException(
                    key.length + " values for a key of " + schema.keyColumns().size() + " columns");
        }
        ReadingBatch batch = new ReadingBatch(schema, 1);
        int row = batch.addRow();
        for (int part = 0; part < key.length; part++) {
            set(batch, row, schema.keyColumns().get(part), key[part]);
        }
        return withCleanTexts(batch);
    }

    /** Of the last row, which it drops if the value does not fit. */
    private static void set(ReadingBatch batch, int row, int index, @Nullable Object given) {
        Column column = batch.schema().columns().get(index);
        try {
            if (given == null) {
                batch.setNull(row, index);
            } else if (column.type().kind() == ColumnType.Kind.VARCHAR && given instanceof String text) {
                batch.strings(index)[row] = text;
            } else {
                long value = toLong(column.type(), given, batch.schema().identifies(index));
                batch.longs(index)[row] = value;
                if (batch.isNull(row, index)) {
                    throw new ArithmeticException("it stands for null");
                }
            }
        } catch (ArithmeticException | IllegalArgumentException e) {
            batch.truncate(row);
            throw new IllegalArgumentException(
                    "column " + column.name() + ": " + given + " does not fit " + column.type(), e);
        }
    }

    /**
     * The batch, or a copy if some text has outer spaces to drop. Refuses texts that a batch cannot carry, before they are
     * merged with other callers' readings.
     */
    static ReadingBatch withCleanTexts(ReadingBatch batch) {
        ReadingBatch clean = batch;
        for (int index : batch.schema().textColumns()) {
            for (int row = 0; row < batch.size(); row++) {
                String given = batch.strings(index)[row];
                String text = given == null ? "" : Spaces.strip(given);
                String problem = given == null && !batch.schema().mayBeNull(index)
                        ? "is null"
                        : ReadingBatch.problemWithText(text);
                if (problem != null) {
                    throw new IllegalArgumentException(
                            "column " + batch.schema().columns().get(index).name() + " of row " + row + " " + problem);
                }
                if (!text.equals(given)) {
                    clean = clean == batch
                            ? batch.select(IntStream.range(0, batch.size()).toArray())
                            : clean;
                    clean.strings(index)[row] = text;
                }
            }
        }
        return clean;
    }

    private static long toLong(ColumnType type, @Nullable Object value, boolean exact) {
        if (type.kind() == ColumnType.Kind.TIMESTAMP && value instanceof Instant time) {
            return time.toEpochMilli();
        }
        if (type.kind() == ColumnType.Kind.BIGINT && (value instanceof Long || value instanceof Integer)) {
            return ((Number) value).longValue();
        }
        if ((type.kind() == ColumnType.Kind.BIGINT || type.kind() == ColumnType.Kind.DECIMAL)
                && value instanceof Number number) {
            return new BigDecimal(number.toString())
                    .setScale(type.scale(), exact ? RoundingMode.UNNECESSARY : RoundingMode.HALF_UP)
                    .unscaledValue()
                    .longValueExact();
        }
        throw new IllegalArgumentException("wrong Java type");
    }
}
