package io.surety.protocol.keys;

import io.surety.protocol.StreamSchema;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Readings of one slide by key id, column by column. Arrays may be longer than it, and resizing may replace them. */
public final class KeyedRows {
    private final long[][] columns;
    private int[] ids = {};
    private long[] milliseconds = {};
    private int size;

    public KeyedRows(int columnCount) {
        columns = new long[columnCount][0];
    }

    /** The schema's index for each position: the value columns, then the sequence if there is one. */
    public static int[] columnsOf(StreamSchema schema) {
        return IntStream.concat(
                        schema.valueColumns().stream().mapToInt(Integer::intValue),
                        IntStream.of(schema.sequenceColumn()).filter(column -> column >= 0))
                .toArray();
    }

    public int size() {
        return size;
    }

    public int[] ids() {
        return ids;
    }

    /** Since the slide's start. */
    public long[] milliseconds() {
        return milliseconds;
    }

    public int columnCount() {
        return columns.length;
    }

    public long[] column(int position) {
        return columns[position];
    }

    public long heapBytes() {
        return (long) ids.length * (Integer.BYTES + Long.BYTES * (1 + columns.length));
    }

    /** Rows that remain keep their values, and the caller sets those that are new. */
    public KeyedRows resize(int rows) {
        if (rows > ids.length) {
            int capacity = Math.max(rows, ids.length + ids.length / 2 + 4);
            ids = Arrays.copyOf(ids, capacity);
            milliseconds = Arrays.copyOf(milliseconds, capacity);
            Arrays.setAll(columns, position -> Arrays.copyOf(columns[position], capacity));
        }
        size = rows;
        return this;
    }

    /** Adds the rows [from, to) of another. */
    public void addAll(KeyedRows source, int from, int to) {
        int at = size;
        resize(size + to - from);
        System.arraycopy(source.ids, from, ids, at, to - from);
        System.arraycopy(source.milliseconds, from, milliseconds, at, to - from);
        for (int position = 0; position < columns.length; position++) {
            System.arraycopy(source.columns[position], from, columns[position], at, to - from);
        }
    }

    /** Copies its rows to another's from {@code at} on, by key id and otherwise in their order. */
    public void copyByKey(RadixSort sorter, KeyedRows target, int at) {
        long[] order = sorter.entries(size);
        for (int row = 0; row < size; row++) {
            order[row] = (long) ids[row] << RadixSort.ROW_BITS | row;
        }
        order = sorter.sort(size);
        for (int row = 0; row < size; row++) {
            target.set(at + row, this, RadixSort.rowOf(order[row]));
        }
    }

    public void add(KeyedRows source, int row) {
        resize(size + 1).set(size - 1, source, row);
    }

    public void set(int row, KeyedRows source, int sourceRow) {
        ids[row] = source.ids[sourceRow];
        milliseconds[row] = source.milliseconds[sourceRow];
        for (int position = 0; position < columns.length; position++) {
            columns[position][row] = source.columns[position][sourceRow];
        }
    }
}
