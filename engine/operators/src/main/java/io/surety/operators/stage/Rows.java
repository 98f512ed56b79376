package io.surety.operators.stage;

import io.surety.operators.expression.Vector;
import io.surety.operators.expression.Vectors;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;

/**
 * Some rows, held by column. Its maker fills the columns, and they never change after it is
 * handed on. As a list it makes a {@link Row} whenever one is asked for, which is for paths that few rows take.
 */
public final class Rows extends AbstractList<Row> implements RandomAccess {
    /** It has no columns either, and stands for no rows of any width. */
    public static final Rows NONE = new Rows(0, new Vector[0]);

    private static final int COLUMN_BYTES = 40;

    private final int size;
    private final Vector[] columns;

    public Rows(int size, Vector[] columns) {
        this.size = size;
        this.columns = columns;
    }

    /** Zeros, to be filled in. */
    public static Rows blank(int size, int width) {
        return byColumn(size, width, _ -> Vector.of(new long[size], size));
    }

    public static Rows byColumn(int size, int width, IntFunction<Vector> column) {
        Vector[] columns = new Vector[width];
        Arrays.setAll(columns, column);
        return new Rows(size, columns);
    }

    public static Rows from(List<Row> list) {
        if (list instanceof Rows rows) {
            return rows;
        }
        Rows rows = list.isEmpty() ? NONE : blank(list.size(), list.getFirst().width());
        int index = 0;
        for (Row row : list) {
            for (int column = 0; column < rows.width(); column++) {
                row.copyTo(column, rows.columns[column], index);
            }
            index++;
        }
        return rows;
    }

    public static Rows concat(List<Rows> all) {
        List<Rows> parts = all.stream().filter(part -> part.size > 0).toList();
        if (parts.size() <= 1) {
            return parts.isEmpty() ? NONE : parts.getFirst();
        }
        return byColumn(
                parts.stream().mapToInt(Rows::size).sum(),
                parts.getFirst().width(),
                column -> Vectors.concat(
                        parts.stream().map(part -> part.column(column)).toList()));
    }

    @Override
    public int size() {
        return size;
    }

    public int width() {
        return columns.length;
    }

    /** It has just as many cells as there are rows. */
    public Vector column(int column) {
        return columns[column];
    }

    @Override
    public Row get(int index) {
        Objects.checkIndex(index, size);
        Row row = new Row(columns.length);
        for (int column = 0; column < columns.length; column++) {
            row.set(column, columns[column], index);
        }
        return row;
    }

    /** A copy, unless that is all of them. */
    @Override
    public Rows subList(int from, int to) {
        Objects.checkFromToIndex(from, to, size);
        return to - from == size
                ? this
                : byColumn(to - from, width(), column -> Vectors.copyOf(columns[column], from, to, to - from));
    }

    /** Those at the first {@code count} of some indexes. */
    public Rows select(int[] indexes, int count) {
        return byColumn(count, width(), column -> Vectors.select(columns[column], indexes, count));
    }

    /** Their first columns. */
    public Rows keys(int keyCount) {
        return size == 0 ? NONE : new Rows(size, Arrays.copyOf(columns, keyCount));
    }

    /** With more columns after theirs. */
    public Rows beside(Rows more) {
        return byColumn(size, width() + more.width(), i -> i < width() ? columns[i] : more.columns[i - width()]);
    }

    /** Whether the first {@code count} columns hold nothing but numbers. */
    public boolean arePlain(int count) {
        for (int column = 0; column < count; column++) {
            if (!columns[column].isPlain()) {
                return false;
            }
        }
        return true;
    }

    /** As {@link Row#compareTo} would, for the first {@code count} columns. */
    public int compare(int index, Rows other, int otherIndex, int count) {
        int order = 0;
        for (int column = 0; column < count && order == 0; column++) {
            Vector own = columns[column];
            order = Vectors.compare(
                    own.state(index), own.numberAt(index), own.textAt(index), other.columns[column], otherIndex);
        }
        return order;
    }

    /** For each row, whether the next differs from it in the first {@code count} columns, or there is no next. */
    public boolean[] steps(int count) {
        boolean[] marks = new boolean[size];
        for (int column = 0; column < count && size > 0; column++) {
            Vectors.markSteps(columns[column], marks);
        }
        if (size > 0) {
            marks[size - 1] = true;
        }
        return marks;
    }

    /** Without the texts, as for a {@link Row}. */
    public long heapBytes() {
        long bytes = COLUMN_BYTES;
        for (Vector column : columns) {
            bytes += COLUMN_BYTES + Vectors.heapBytes(column);
        }
        return bytes;
    }
}
