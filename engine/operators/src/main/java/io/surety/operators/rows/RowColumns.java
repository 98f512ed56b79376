package io.surety.operators.rows;

import io.surety.operators.expression.Failed;
import io.surety.operators.expression.Failure;
import io.surety.operators.stage.Row;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Some rows on their way to bytes. Each column is its rows' states, then the values of those that have one. */
final class RowColumns {
    // The states of a row's column.
    private static final int HAS_VALUE = 0;
    private static final int IS_NULL = 1;
    private static final int OVERFLOWED = 2;
    private static final int DIVIDED_BY_ZERO = 3;
    private static final int IS_WIDE_SUM = 4;

    private final Column[] columns;
    private final int rowCount;
    private int size;
    private boolean hasFailure;

    private final class Column {
        final boolean isText;
        final long[] numbers;
        /** Texts, or sums that are too wide for a number. */
        final ByteWriter rest = new ByteWriter();

        long @Nullable [] states;
        int numberCount;

        Column(ColumnType type) {
            isText = type.kind() == ColumnType.Kind.VARCHAR;
            numbers = new long[isText ? 0 : rowCount];
        }

        void add(Row row, int column) {
            if (row.isNull(column)) {
                states = states == null ? new long[rowCount] : states;
                states[size] = stateOf(row, column);
                hasFailure |= states[size] != IS_NULL;
                if (states[size] == IS_WIDE_SUM && !isText) {
                    rest.putBytes(Objects.requireNonNull(row.wideSum(column)).toByteArray());
                }
            } else if (isText) {
                rest.putString(row.text(column));
            } else {
                numbers[numberCount++] = row.number(column);
            }
        }
    }

    RowColumns(List<ColumnType> types, int rowCount) {
        this.rowCount = rowCount;
        columns =
                rowCount == 0 ? new Column[0] : types.stream().map(Column::new).toArray(Column[]::new);
    }

    boolean isFull() {
        return size == rowCount;
    }

    boolean hasFailure() {
        return hasFailure;
    }

    void add(Row row) {
        for (int column = 0; column < columns.length; column++) {
            columns[column].add(row, column);
        }
        size++;
    }

    void write(ByteWriter out) {
        out.putVarint(size);
        long[] allValues = new long[size];
        for (Column column : columns) {
            PackedLongs.write(out, Objects.requireNonNullElse(column.states, allValues), 0, size);
            PackedLongs.write(out, column.numbers, 0, column.numberCount);
            out.putRaw(column.rest.reserve(0), 0, column.rest.size());
        }
    }

    static List<Row> read(ByteReader in, List<ColumnType> types, Growth growth) {
        // With no columns there is nothing to tell two rows apart.
        int count = types.isEmpty() ? in.getCount(1) : PackedLongs.readCount(in);
        growth.borrow(count * (Row.mostBytes(types.size()) + HeapSize.REFERENCE + 2 * Long.BYTES));
        Row[] rows = new Row[count];
        Arrays.setAll(rows, _ -> new Row(types.size()));
        long[] states = new long[rows.length];
        long[] numbers = new long[rows.length];
        for (int column = 0; column < types.size() && rows.length > 0; column++) {
            boolean text = types.get(column).kind() == ColumnType.Kind.VARCHAR;
            PackedLongs.read(in, states, 0, rows.length);
            if (!text) {
                PackedLongs.read(in, numbers, 0, (int) Arrays.stream(states)
                        .filter(state -> state == HAS_VALUE)
                        .count());
            }
            int next = 0;
            for (int index = 0; index < rows.length; index++) {
                if (states[index] == IS_NULL) {
                    rows[index].setNull(column);
                } else if (states[index] == IS_WIDE_SUM && !text) {
                    rows[index].setFailed(column, Failure.OVERFLOW, Failed.readSum(in));
                } else if (states[index] != HAS_VALUE) {
                    rows[index].setFailed(column, failureOfState(states[index]), null);
                } else if (text) {
                    String value = in.getString();
                    growth.borrow(FeedCopy.bytesOf(value));
                    rows[index].set(column, value);
                } else {
                    rows[index].set(column, numbers[next++]);
                }
            }
        }
        return Arrays.asList(rows);
    }

    private static int stateOf(Row row, int column) {
        return switch (row.failure(column)) {
            case null -> row.isNull(column) ? IS_NULL : HAS_VALUE;
            case OVERFLOW -> row.wideSum(column) == null ? OVERFLOWED : IS_WIDE_SUM;
            case DIVISION_BY_ZERO -> DIVIDED_BY_ZERO;
        };
    }

    private static Failure failureOfState(long state) {
        if (state != OVERFLOWED && state != DIVIDED_BY_ZERO) {
            throw new MalformedBytesException("a row's column has the unknown state " + state);
        }
        return state == OVERFLOWED ? Failure.OVERFLOW : Failure.DIVISION_BY_ZERO;
    }
}
