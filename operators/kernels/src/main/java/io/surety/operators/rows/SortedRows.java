package io.surety.operators.rows;

import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Row;
import io.surety.protocol.ColumnType;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rows in columns, in the order of their leading columns, which are their key. It is the order of {@link Row}s. A row
 * may also stand for a key that has no row, or whose row fails.
 */
final class SortedRows {
    static final byte SHOWN = 0;
    static final byte ABSENT = 1;
    /** Plus the ordinal of a {@link Failure}. */
    static final byte FAILED = 2;

    private static final int STRING_BYTES = 48;

    private final Shape shape;
    private final Vector[] columns;
    private final byte[] states;
    private long textBytes = -1;

    record Shape(List<ColumnType> types, int keyCount) {}

    /** Some neighbouring rows. */
    record Run(SortedRows rows, int from, int to) {
        int size() {
            return to - from;
        }

        Stream<Row> shown() {
            return IntStream.range(from, to).filter(rows::isShown).mapToObj(rows::row);
        }
    }

    /** Takes the arrays over. */
    SortedRows(Shape shape, Vector[] columns, byte[] states) {
        this.shape = shape;
        this.columns = columns;
        this.states = states;
    }

    /** Rows in key order. Those that are only keys have nulls in the other columns. */
    static SortedRows of(Shape shape, List<Row> rows, byte state) {
        SortedRows all = allocate(shape, rows.size());
        Arrays.fill(all.states, state);
        for (int column = 0; column < all.columns.length; column++) {
            Vector values = all.columns[column];
            for (int index = 0; index < rows.size(); index++) {
                Row row = rows.get(index);
                if (column >= row.width() || row.isNull(column)) {
                    values.setNull(index);
                } else if (values.isText()) {
                    values.texts()[index] = row.text(column);
                } else {
                    values.numbers()[index] = row.number(column);
                }
            }
        }
        return all;
    }

    /** Rows in any order, which it takes over. */
    static SortedRows sort(Shape shape, Vector[] columns, int size) {
        int[] order = RowOrder.of(columns, shape.keyCount, size);
        for (int column = 0; column < columns.length; column++) {
            Vector sorted = Vector.allocate(shape.types.get(column), size);
            for (int index = 0; index < size; index++) {
                sorted.copy(index, columns[column], order[index]);
            }
            columns[column] = sorted;
        }
        return new SortedRows(shape, columns, new byte[size]);
    }

    static SortedRows none(Shape shape) {
        return allocate(shape, 0);
    }

    int size() {
        return states.length;
    }

    Vector column(int index) {
        return columns[index];
    }

    byte state(int index) {
        return states[index];
    }

    boolean isShown(int index) {
        return states[index] == SHOWN;
    }

    Row row(int index) {
        Row row = new Row(columns.length);
        for (int column = 0; column < columns.length; column++) {
            row.set(column, columns[column], index);
        }
        return row;
    }

    Run all() {
        return new Run(this, 0, size());
    }

    /** The rows that start with the columns of another's only row. */
    Run startingWith(SortedRows prefix) {
        int width = prefix.columns.length;
        return width == 0
                ? all()
                : new Run(this, firstFrom(0, size(), prefix, 0, width, 0), firstFrom(0, size(), prefix, 0, width, 1));
    }

    /** For each of some rows, the index of its key here, or else the complement of where it would go. */
    int[] find(SortedRows wanted) {
        int[] places = new int[wanted.size()];
        int keyCount = shape.keyCount;
        int at = 0;
        for (int index = 0; index < places.length; index++) {
            // Doubling steps cost one comparison where most rows are wanted, and few where few are.
            int order = -1;
            int end = at;
            for (int step = 1; end < size() && (order = compare(end, wanted, index, keyCount)) < 0; step *= 2) {
                at = end + 1;
                end += step;
            }
            if (order != 0) {
                at = firstFrom(at, Math.min(end, size()), wanted, index, keyCount, 0);
                order = at == size() ? 1 : compare(at, wanted, index, keyCount);
            } else {
                at = end;
            }
            places[index] = order == 0 ? at++ : ~at;
        }
        return places;
    }

    /** Whether two rows with one key have the same values. */
    boolean sameValues(int index, SortedRows other, int otherIndex) {
        for (int column = shape.keyCount; column < columns.length; column++) {
            if (compare(columns[column], index, other.columns[column], otherIndex) != 0) {
                return false;
            }
        }
        return true;
    }

    /** These rows, with newer ones in the place of those with their keys. If no key is new, it is this very object. */
    SortedRows overlaid(SortedRows newer) {
        return newer.size() == 0 ? this : overlaid(newer, find(newer));
    }

    /** The same, given what {@link #find} says. */
    SortedRows overlaid(SortedRows newer, int[] places) {
        int added = 0;
        for (int place : places) {
            added += place >>> 31;
        }
        if (added == 0) {
            put(places, newer, shape.keyCount);
            return this;
        }
        int[] ownTargets = new int[size()];
        int[] newerTargets = new int[places.length];
        int own = 0;
        int next = 0;
        for (int index = 0; index < places.length; index++) {
            for (int end = places[index] < 0 ? ~places[index] : places[index] + 1; own < end; own++) {
                ownTargets[own] = next++;
            }
            newerTargets[index] = places[index] < 0 ? next++ : next - 1;
        }
        for (; own < size(); own++) {
            ownTargets[own] = next++;
        }
        SortedRows merged = allocate(shape, next);
        merged.put(ownTargets, this, 0);
        merged.put(newerTargets, newer, 0);
        return merged;
    }

    /** A copy of the rows that pass a test. */
    SortedRows where(IntPredicate test) {
        IntArrayList indexes = new IntArrayList();
        for (int index = 0; index < size(); index++) {
            if (test.test(index)) {
                indexes.add(index);
            }
        }
        return at(indexes);
    }

    /** A copy of the rows at some rising indexes. */
    SortedRows at(IntArrayList indexes) {
        SortedRows some = allocate(shape, indexes.size());
        int[] sources = indexes.elements();
        for (int column = 0; column < columns.length; column++) {
            Vector from = columns[column];
            Vector to = some.columns[column];
            for (int index = 0; index < some.size(); index++) {
                to.copy(index, from, sources[index]);
            }
        }
        for (int index = 0; index < some.size(); index++) {
            some.states[index] = states[sources[index]];
        }
        return some;
    }

    long heapBytes() {
        if (textBytes < 0) {
            textBytes = Arrays.stream(columns)
                    .filter(Vector::isText)
                    .flatMap(column -> Arrays.stream(column.texts()))
                    .mapToLong(text -> HeapSize.REFERENCE + (text == null ? 0 : STRING_BYTES + text.length()))
                    .sum();
        }
        return columns.length * HeapSize.ofArray(size(), Long.BYTES) + HeapSize.of(states) + textBytes;
    }

    private static SortedRows allocate(Shape shape, int size) {
        Vector[] columns = new Vector[shape.types.size()];
        Arrays.setAll(columns, column -> Vector.allocate(shape.types.get(column), size));
        return new SortedRows(shape, columns, new byte[size]);
    }

    private void put(int[] targets, SortedRows source, int firstColumn) {
        for (int column = firstColumn; column < columns.length; column++) {
            Vector from = source.columns[column];
            Vector to = columns[column];
            for (int index = 0; index < targets.length; index++) {
                to.copy(targets[index], from, index);
            }
        }
        for (int index = 0; index < targets.length; index++) {
            states[targets[index]] = source.states[index];
        }
    }

    /** The first index in [from, to] whose row compares with another's as at least {@code order}. */
    private int firstFrom(int from, int to, SortedRows other, int otherIndex, int width, int order) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compare(middle, other, otherIndex, width) < order) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compare(int index, SortedRows other, int otherIndex, int width) {
        int order = 0;
        for (int column = 0; column < width && order == 0; column++) {
            order = compare(columns[column], index, other.columns[column], otherIndex);
        }
        return order;
    }

    static int compare(Vector one, int index, Vector other, int otherIndex) {
        if (!one.hasValue(index) || !other.hasValue(otherIndex)) {
            return Boolean.compare(other.hasValue(otherIndex), one.hasValue(index));
        }
        return one.isText()
                ? one.texts()[index].compareTo(other.texts()[otherIndex])
                : Long.compare(one.numbers()[index], other.numbers()[otherIndex]);
    }
}
