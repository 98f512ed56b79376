package io.surety.operators.rows;

import io.surety.operators.expression.Failed;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Rows;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Some rows on their way to bytes. Each column is its rows' states, then the values of those that have one. */
final class RowColumns {
    // The states of a row's column.
    static final int HAS_VALUE = 0;
    private static final int IS_NULL = 1;
    private static final int OVERFLOWED = 2;
    private static final int DIVIDED_BY_ZERO = 3;
    static final int IS_WIDE_SUM = 4;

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

        void add(Vector cells, int count) {
            if (cells.isPlain() && !isText) {
                System.arraycopy(cells.numbers(), 0, numbers, numberCount, count);
                numberCount += count;
                return;
            }
            for (int row = 0; row < count; row++) {
                if (!cells.hasValue(row)) {
                    states = states == null ? new long[rowCount] : states;
                    int state = stateOf(cells, row);
                    states[size + row] = state;
                    hasFailure |= state != IS_NULL;
                    if (state == IS_WIDE_SUM && !isText) {
                        rest.putBytes(Objects.requireNonNull(cells.wideSum(row)).toByteArray());
                    }
                } else if (isText) {
                    rest.putString(cells.texts()[row]);
                } else {
                    numbers[numberCount++] = cells.numbers()[row];
                }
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

    void add(Rows rows) {
        for (int column = 0; column < columns.length; column++) {
            columns[column].add(rows.column(column), rows.size());
        }
        size += rows.size();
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

    static Rows read(ByteReader in, List<ColumnType> types, Growth growth) {
        // With no columns there is nothing to tell two rows apart.
        int count = types.isEmpty() ? in.getCount(1) : PackedLongs.readCount(in);
        if (count == 0) {
            return Rows.NONE;
        }
        growth.borrow(count * (Long.BYTES + types.size() * (1L + Long.BYTES + HeapSize.REFERENCE)));
        long[] states = new long[count];
        return Rows.byColumn(count, types.size(), column -> read(in, types.get(column), states, growth));
    }

    private static Vector read(ByteReader in, ColumnType type, long[] states, Growth growth) {
        Vector cells = Vector.allocate(type, states.length);
        PackedLongs.read(in, states, 0, states.length);
        int valueCount = 0;
        for (long state : states) {
            valueCount += state == HAS_VALUE ? 1 : 0;
        }
        if (!cells.isText()) {
            long[] numbers = cells.numbers();
            PackedLongs.read(in, numbers, 0, valueCount);
            for (int row = states.length - 1, last = valueCount - 1; row > last; row--) {
                numbers[row] = states[row] == HAS_VALUE ? numbers[last--] : 0;
            }
        }
        for (int row = 0; (cells.isText() || valueCount < states.length) && row < states.length; row++) {
            if (states[row] == IS_NULL) {
                cells.setNull(row);
            } else if (states[row] == IS_WIDE_SUM && !cells.isText()) {
                cells.setFailed(row, Failure.OVERFLOW, Failed.readSum(in));
            } else if (states[row] != HAS_VALUE) {
                cells.setFailed(row, failureOfState(states[row]), null);
            } else if (cells.isText()) {
                cells.texts()[row] = in.getString();
                growth.borrow(FeedCopy.bytesOf(cells.texts()[row]));
            }
        }
        return cells;
    }

    private static int stateOf(Vector cells, int row) {
        return switch (cells.failure(row)) {
            case null -> IS_NULL;
            case OVERFLOW -> cells.wideSum(row) == null ? OVERFLOWED : IS_WIDE_SUM;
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
