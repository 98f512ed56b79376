package io.surety.operators.rows;

import io.surety.operators.expression.Vector;
import io.surety.operators.expression.Vectors;
import io.surety.operators.stage.Rows;
import io.surety.storage.HeapSize;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A few neighbouring rows of {@link SortedRows}, packed, with little room to spare. Each is at a slot, counted from 0. */
final class RowPage {
    static final int MOST_ROWS = 128;

    /** Steps that a processor can foresee let it fetch ahead, where a binary search would wait for each miss. */
    static final int STRIDE = 8;

    private static final int LINE_BYTES = 64;
    private static final int OBJECT_BYTES = 40;
    private static final int SPARE_ROWS = 8;

    private RowLayout layout;
    private int capacity;
    private int size;
    private byte[] numbers;
    // Both by slot and then column, and null until a cell needs them.
    private byte @Nullable [] states;
    private @Nullable String @Nullable [] texts;

    RowPage(RowLayout layout, int capacity) {
        this.layout = layout;
        this.capacity = capacity;
        numbers = new byte[capacity * layout.rowBytes() + RowLayout.PADDING];
    }

    int size() {
        return size;
    }

    /** Without the texts themselves. */
    long heapBytes() {
        return OBJECT_BYTES
                + HeapSize.of(numbers)
                + HeapSize.of(states)
                + (texts == null ? 0 : HeapSize.ofArray(texts.length, HeapSize.REFERENCE));
    }

    /** As a slot's first {@code count} columns compare with a row's. */
    int compare(int slot, Rows rows, int row, int count) {
        if (count == 1 && states == null && rows.column(0).isPlain()) {
            return Long.compare(layout.get(numbers, slot, 0), rows.column(0).numbers()[row]);
        }
        return compareCells(slot, rows, row, count);
    }

    private int compareCells(int slot, Rows rows, int row, int count) {
        for (int column = 0; column < count; column++) {
            Vector cells = rows.column(column);
            long number = layout.get(numbers, slot, column);
            int order = states == null && cells.isPlain()
                    ? Long.compare(number, cells.numbers()[row])
                    : Vectors.compare(stateAt(slot, column), number, textAt(slot, column), cells, row);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    /** From a slot on, passes over some rows that come before another, if their first numbers tell that quickly. */
    int skipBelow(int from, Rows rows, int row) {
        Vector firsts = rows.column(0);
        int slot = from;
        if (states == null && firsts.isPlain()) {
            long first = firsts.numbers()[row];
            while (slot + STRIDE <= size && layout.get(numbers, slot + STRIDE - 1, 0) < first) {
                slot += STRIDE;
            }
            while (slot < size && layout.get(numbers, slot, 0) < first) {
                slot++;
            }
        }
        return slot;
    }

    /** Loads its numbers into the cache, and returns something that depends on them. */
    int fetch(int mostBytes) {
        int sum = 0;
        for (int at = 0; at < Math.min(mostBytes, numbers.length); at += LINE_BYTES) {
            sum += numbers[at];
        }
        return sum;
    }

    /** Copies a slot into a row of blank rows. */
    void read(int slot, Rows into, int row) {
        for (int column = 0; column < into.width(); column++) {
            long number = layout.get(numbers, slot, column);
            if (isPlain()) {
                into.column(column).numbers()[row] = number;
            } else {
                into.column(column).set(row, stateAt(slot, column), number, textAt(slot, column));
            }
        }
    }

    Rows read(int from, int to) {
        Rows rows = Rows.blank(to - from, layout.width());
        for (int column = 0; isPlain() && column < layout.width(); column++) {
            long[] cells = rows.column(column).numbers();
            for (int slot = from; slot < to; slot++) {
                cells[slot - from] = layout.get(numbers, slot, column);
            }
        }
        for (int slot = from; !isPlain() && slot < to; slot++) {
            read(slot, rows, slot - from);
        }
        return rows;
    }

    /** Puts a row that fits its layout in a slot's place, and says whether the two differed. */
    boolean write(int slot, Rows rows, int row) {
        if (!isPlain() || !rows.arePlain(layout.width())) {
            return writeCells(slot, rows, row);
        }
        boolean differed = false;
        for (int column = 0; column < layout.width(); column++) {
            long number = rows.column(column).numbers()[row];
            if (layout.get(numbers, slot, column) != number) {
                layout.set(numbers, slot, column, number);
                differed = true;
            }
        }
        return differed;
    }

    /** A row that changes takes all of the new one's texts, so that tables which hold the same row share them. */
    private boolean writeCells(int slot, Rows rows, int row) {
        if (compare(slot, rows, row, layout.width()) == 0) {
            return false;
        }
        for (int column = 0; column < layout.width(); column++) {
            Vector cells = rows.column(column);
            int cell = slot * layout.width() + column;
            layout.set(numbers, slot, column, cells.numberAt(row));
            if (states != null || !cells.hasValue(row)) {
                states = states == null ? new byte[capacity * layout.width()] : states;
                states[cell] = cells.state(row);
            }
            String text = cells.textAt(row);
            if (texts != null || text != null) {
                texts = texts == null ? new String[capacity * layout.width()] : texts;
                texts[cell] = text;
            }
        }
        return true;
    }

    /** It must have fewer than the most rows. */
    void insert(int slot, Rows rows, int row) {
        if (size == capacity) {
            resize(Math.min(MOST_ROWS, size + SPARE_ROWS));
        }
        if (slot < size) {
            copy(slot, this, slot + 1, size - slot);
        }
        size++;
        var _ = write(slot, rows, row);
    }

    void remove(int slot) {
        copy(slot + 1, this, slot, --size - slot);
        for (int column = 0; texts != null && column < layout.width(); column++) {
            texts[size * layout.width() + column] = null;
        }
        if (capacity - size > 2 * SPARE_ROWS) {
            resize(size + SPARE_ROWS);
        }
    }

    /** Moves the rows from a slot on to a new page. */
    RowPage split(int slot) {
        RowPage rest = new RowPage(layout, size - slot + SPARE_ROWS);
        copy(slot, rest, 0, size - slot);
        rest.size = size - slot;
        size = slot;
        resize(size + SPARE_ROWS);
        return rest;
    }

    boolean has(RowLayout wanted) {
        return layout.equals(wanted);
    }

    void widen(RowLayout wider) {
        byte[] repacked = new byte[capacity * wider.rowBytes() + RowLayout.PADDING];
        for (int slot = 0; slot < size; slot++) {
            for (int column = 0; column < layout.width(); column++) {
                wider.set(repacked, slot, column, layout.get(numbers, slot, column));
            }
        }
        numbers = repacked;
        layout = wider;
    }

    /** Gives up the room that it has to spare. */
    void trim() {
        if (capacity > size + SPARE_ROWS) {
            resize(size);
        }
    }

    private void resize(int newCapacity) {
        RowPage resized = new RowPage(layout, newCapacity);
        copy(0, resized, 0, size);
        capacity = newCapacity;
        numbers = resized.numbers;
        states = resized.states;
        texts = resized.texts;
    }

    private void copy(int from, RowPage target, int to, int count) {
        int width = layout.width();
        int rowBytes = layout.rowBytes();
        System.arraycopy(numbers, from * rowBytes, target.numbers, to * rowBytes, count * rowBytes);
        if (states != null) {
            target.states = Objects.requireNonNullElseGet(target.states, () -> new byte[target.capacity * width]);
            System.arraycopy(states, from * width, target.states, to * width, count * width);
        }
        if (texts != null) {
            target.texts = target.texts == null ? new String[target.capacity * width] : target.texts;
            System.arraycopy(texts, from * width, target.texts, to * width, count * width);
        }
    }

    private boolean isPlain() {
        return states == null && texts == null;
    }

    private byte stateAt(int slot, int column) {
        return states == null ? Vector.VALUE : states[slot * layout.width() + column];
    }

    private @Nullable String textAt(int slot, int column) {
        return texts == null ? null : texts[slot * layout.width() + column];
    }
}
