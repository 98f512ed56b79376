package io.surety.operators.expression;

import io.surety.storage.HeapSize;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Copies and compares the cells of {@link Vector}s, whatever their types. */
public final class Vectors {
    private Vectors() {}

    /** The cells at the first {@code count} of some rows. */
    public static Vector select(Vector from, int[] rows, int count) {
        long[] numbers = new long[count];
        String[] texts = from.isText() ? new String[count] : null;
        if (texts == null) {
            long[] source = from.numbers();
            for (int i = 0; i < count; i++) {
                numbers[i] = source[rows[i]];
            }
        } else {
            for (int i = 0; i < count; i++) {
                texts[i] = from.texts()[rows[i]];
            }
        }
        Vector selected = new Vector(count, numbers, texts);
        for (int i = 0; !from.allValues() && i < count; i++) {
            selected.copyState(i, from, rows[i]);
        }
        return selected;
    }

    /** The cells from one row up to another, followed by zeros up to {@code size}. */
    public static Vector copyOf(Vector vector, int from, int to, int size) {
        Vector copy = new Vector(size, new long[size], vector.isText() ? new String[size] : null);
        copy(vector, from, copy, 0, to - from);
        return copy;
    }

    public static Vector concat(List<Vector> parts) {
        int size = 0;
        boolean text = false;
        for (Vector part : parts) {
            size += part.size();
            text |= part.isText();
        }
        Vector whole = new Vector(size, new long[size], text ? new String[size] : null);
        int at = 0;
        for (Vector part : parts) {
            copy(part, 0, whole, at, part.size());
            at += part.size();
        }
        return whole;
    }

    /** A column of texts that was filled cell by cell lacks its array if none of them has a value. */
    public static Vector asText(Vector vector) {
        return vector.isText()
                ? vector
                : new Vector(vector.size(), vector.numbers(), new String[vector.size()]).inherit(vector);
    }

    public static boolean same(Vector one, int row, Vector other, int otherRow) {
        if (one.isPlain() && other.isPlain()) {
            return one.numbers()[row] == other.numbers()[otherRow];
        }
        return haveSameParts(one, row, other, otherRow);
    }

    private static boolean haveSameParts(Vector one, int row, Vector other, int otherRow) {
        return one.state(row) == other.state(otherRow)
                && one.numberAt(row) == other.numberAt(otherRow)
                && Objects.equals(one.textAt(row), other.textAt(otherRow));
    }

    /** Sets the mark of each row whose cell differs from the next row's, and clears none. */
    public static void markSteps(Vector vector, boolean[] marks) {
        long[] numbers = vector.numbers();
        int last = vector.size() - 1;
        if (vector.isPlain()) {
            for (int row = 0; row < last; row++) {
                marks[row] |= numbers[row] != numbers[row + 1];
            }
        } else if (vector.isText() || vector.hasFailure()) {
            for (int row = 0; row < last; row++) {
                marks[row] = marks[row] || !haveSameParts(vector, row, vector, row + 1);
            }
        } else {
            for (int row = 0; row < last; row++) {
                long ofValues = (numbers[row] ^ numbers[row + 1]) & (vector.state(row) - 1);
                marks[row] |= (ofValues | (vector.state(row) ^ vector.state(row + 1))) != 0;
            }
        }
    }

    /** How a cell, given by its three parts, compares with one of a vector. Values come first, in their order. */
    public static int compare(byte state, long number, @Nullable String text, Vector other, int row) {
        int order = Boolean.compare(state != Vector.VALUE, !other.hasValue(row));
        order = order != 0 ? order : compare(text, other.textAt(row));
        order = order != 0 ? order : Byte.compare(state, other.state(row));
        return order != 0 ? order : Long.compare(number, other.numberAt(row));
    }

    public static int compare(@Nullable String text, @Nullable String other) {
        return text == null || other == null ? Boolean.compare(text == null, other == null) : text.compareTo(other);
    }

    /** Without the texts themselves. */
    public static long heapBytes(Vector vector) {
        int length = vector.numbers().length;
        return HeapSize.ofArray(length, Long.BYTES)
                + (vector.isText() ? HeapSize.ofArray(length, HeapSize.REFERENCE) : 0)
                + (vector.allValues() ? 0 : HeapSize.ofArray(length, 1));
    }

    private static void copy(Vector source, int from, Vector target, int at, int count) {
        if (source.isText()) {
            System.arraycopy(source.texts(), from, target.texts(), at, count);
        } else {
            System.arraycopy(source.numbers(), from, target.numbers(), at, count);
        }
        for (int i = 0; !source.allValues() && i < count; i++) {
            target.copyState(at + i, source, from + i);
        }
    }
}
