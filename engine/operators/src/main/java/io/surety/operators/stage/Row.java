package io.surety.operators.stage;

import io.surety.operators.expression.Failed;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Vector;
import io.surety.operators.expression.Vectors;
import io.surety.query.plan.Stage;
import io.surety.storage.HeapSize;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A row of at most {@link Stage#MAX_COLUMNS} columns. Its maker sets each column once, and it never changes after it is
 * handed on. Rows sort by their columns in turn, nulls last. A column that could not be computed is a null whose number
 * tells the failure, so that it harms nothing unless it is used. Its text, if it has one, is {@link Failed#sum}.
 */
public final class Row implements Comparable<Row> {
    private static final int OBJECT_BYTES = 32;
    private static final Failure[] FAILURES = Failure.values();

    private final long[] numbers;
    private @Nullable String @Nullable [] texts;
    private long nulls;

    public Row(int width) {
        numbers = new long[width];
    }

    public Row set(int column, long number) {
        numbers[column] = number;
        return this;
    }

    public Row set(int column, String text) {
        if (texts == null) {
            texts = new String[numbers.length];
        }
        texts[column] = text;
        // The number of a text column is its hash, which spares equals and hashCode most of their work.
        return set(column, text.hashCode());
    }

    /** Takes one row of a vector. */
    public Row set(int column, Vector values, int index) {
        if (!values.hasValue(index)) {
            Failure failure = values.failure(index);
            return failure == null ? setNull(column) : setFailed(column, failure, values.wideSum(index));
        }
        return values.isText() ? set(column, values.texts()[index]) : set(column, values.numbers()[index]);
    }

    /** Gives a column to one row of a vector. */
    void copyTo(int column, Vector values, int index) {
        Failure failure = failure(column);
        if (failure != null) {
            values.setFailed(index, failure, wideSum(column));
        } else if (isNull(column)) {
            values.setNull(index);
        } else {
            values.set(index, Vector.VALUE, numbers[column], textOrNull(column));
        }
    }

    public Row setNull(int column) {
        nulls |= 1L << column;
        return this;
    }

    public Row setFailed(int column, Failure failure, @Nullable BigInteger wideSum) {
        if (wideSum != null) {
            set(column, wideSum.toString());
        }
        return setNull(column).set(column, 1L + failure.ordinal());
    }

    public @Nullable BigInteger wideSum(int column) {
        String text = isNull(column) ? textOrNull(column) : null;
        return text == null ? null : new BigInteger(text);
    }

    public @Nullable Failure failure(int column) {
        return isNull(column) && numbers[column] != 0 ? FAILURES[(int) numbers[column] - 1] : null;
    }

    public int width() {
        return numbers.length;
    }

    public boolean isNull(int column) {
        return (nulls >>> column & 1) != 0;
    }

    public long number(int column) {
        return numbers[column];
    }

    public String text(int column) {
        return Objects.requireNonNull(textOrNull(column));
    }

    /** A new row of {@code width} columns, whose first {@code count} are this row's. */
    public Row prefix(int count, int width) {
        Row prefix = new Row(width);
        for (int column = 0; column < count; column++) {
            prefix.restore(column, numbers[column], textOrNull(column), isNull(column));
        }
        return prefix;
    }

    /** Sets a column to all that another holds. */
    private void restore(int column, long number, @Nullable String text, boolean isNull) {
        if (text != null) {
            set(column, text);
        }
        numbers[column] = number;
        nulls |= isNull ? 1L << column : 0;
    }

    public Row key(int keyCount) {
        return prefix(keyCount, keyCount);
    }

    /** Without its texts, which it shares with whatever it was made from. */
    public long heapBytes() {
        return OBJECT_BYTES
                + HeapSize.of(numbers)
                + (texts == null ? 0 : HeapSize.ofArray(texts.length, HeapSize.REFERENCE));
    }

    /** The most that {@link #heapBytes} can be for so many columns. */
    public static long mostBytes(int width) {
        return OBJECT_BYTES + HeapSize.ofArray(width, Long.BYTES) + HeapSize.ofArray(width, HeapSize.REFERENCE);
    }

    @Override
    public int compareTo(Row other) {
        for (int column = 0; column < numbers.length; column++) {
            int order = Boolean.compare(isNull(column), other.isNull(column));
            if (order == 0) {
                order = Vectors.compare(textOrNull(column), other.textOrNull(column));
                order = order == 0 ? Long.compare(numbers[column], other.numbers[column]) : order;
            }
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Row row
                && nulls == row.nulls
                && Arrays.equals(numbers, row.numbers)
                && Arrays.equals(texts, row.texts);
    }

    @Override
    public int hashCode() {
        long hash = 0;
        for (int column = 0; column < numbers.length; column++) {
            hash = Long.rotateLeft(hash + numbers[column], 23) * 0x9E3779B97F4A7C15L;
        }
        return Long.hashCode(hash);
    }

    @Override
    public String toString() {
        StringJoiner joined = new StringJoiner(", ", "[", "]");
        for (int column = 0; column < numbers.length; column++) {
            joined.add(
                    isNull(column)
                            ? String.valueOf(failure(column))
                            : Objects.toString(textOrNull(column), Long.toString(numbers[column])));
        }
        return joined.toString();
    }

    private @Nullable String textOrNull(int column) {
        return texts == null ? null : texts[column];
    }
}
