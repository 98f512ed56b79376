package io.surety.operators.expression;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression.Literal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A column in which each row has a value, a null or a failure. Failures travel like values, so one that a filter or a
 * CASE discards harms nothing. The arrays may be shared, and longer than the column.
 */
public final class Vector {
    // In rising order: an operator's result takes the highest state among its operands.
    public static final byte VALUE = 0;
    static final byte NULL = 1;
    static final byte OVERFLOW = 2;
    static final byte DIVISION_BY_ZERO = 3;

    private final int size;
    private final long[] numbers;
    private String @Nullable [] texts;
    private byte @Nullable [] states;
    private @Nullable BigInteger @Nullable [] wideSums;

    Vector(int size, long[] numbers, String @Nullable [] texts) {
        this.size = size;
        this.numbers = numbers;
        this.texts = texts;
    }

    /** Wraps the array, without copying it. */
    public static Vector of(long[] numbers, int size) {
        return new Vector(size, numbers, null);
    }

    /** A column of zeros, to be filled in. */
    public static Vector allocate(ColumnType type, int size) {
        return new Vector(size, new long[size], type.kind() == ColumnType.Kind.VARCHAR ? new String[size] : null);
    }

    static Vector repeat(Literal literal, int size) {
        Vector result = allocate(literal.type(), size);
        if (literal.number() != null) {
            Arrays.fill(result.numbers, literal.number());
        } else if (literal.text() != null && !result.isText()) {
            // Scalars writes a wide sum so.
            BigInteger sum = new BigInteger(literal.text());
            IntStream.range(0, size).forEach(row -> result.setFailed(row, Failure.OVERFLOW, sum));
        } else if (literal.text() != null) {
            Arrays.fill(result.texts(), literal.text());
        } else {
            Arrays.fill(result.writableStates(), NULL);
        }
        return result;
    }

    public int size() {
        return size;
    }

    /** Meaningful only at rows that have a value. */
    public long[] numbers() {
        return numbers;
    }

    /** For a VARCHAR column. Meaningful only at rows that have a value. */
    public String[] texts() {
        return Objects.requireNonNull(texts);
    }

    /** True only if every row has a value, so that a loop need not ask for each. */
    public boolean allValues() {
        return states == null;
    }

    public boolean hasValue(int row) {
        return state(row) == VALUE;
    }

    public boolean isTrue(int row) {
        return hasValue(row) && numbers[row] != 0;
    }

    public @Nullable Failure failure(int row) {
        return switch (state(row)) {
            case OVERFLOW -> Failure.OVERFLOW;
            case DIVISION_BY_ZERO -> Failure.DIVISION_BY_ZERO;
            default -> null;
        };
    }

    public void setNull(int row) {
        setState(row, NULL);
    }

    public void setFailed(int row, Failure failure, @Nullable BigInteger wideSum) {
        setState(row, failure == Failure.OVERFLOW ? OVERFLOW : DIVISION_BY_ZERO);
        if (wideSum != null) {
            wideSums = wideSums == null ? new BigInteger[size] : wideSums;
            wideSums[row] = wideSum;
        }
    }

    /** See {@link Failed#sum}. */
    public @Nullable BigInteger wideSum(int row) {
        return wideSums == null ? null : wideSums[row];
    }

    public boolean isText() {
        return texts != null;
    }

    /** True only if every row has a number, and nothing else. */
    public boolean isPlain() {
        return states == null && texts == null;
    }

    public boolean hasFailure() {
        int all = 0;
        for (int row = 0; states != null && row < size; row++) {
            all |= states[row];
        }
        return all > NULL;
    }

    /** Sets the three parts that make up a cell of any type. Equal cells have equal parts. */
    @SuppressWarnings("NullAway") // A text is meaningful only at a row that has a value.
    public void set(int row, byte state, long number, @Nullable String text) {
        numbers[row] = number;
        setState(row, state);
        if (texts != null || (text != null && state == VALUE)) {
            texts = texts == null ? new String[size] : texts;
            texts[row] = state == VALUE ? text : null;
        }
        if (wideSums != null || (text != null && state != VALUE)) {
            wideSums = wideSums == null ? new BigInteger[size] : wideSums;
            wideSums[row] = text == null || state == VALUE ? null : new BigInteger(text);
        }
    }

    /** A cell's number, or 0 if it has none. */
    public long numberAt(int row) {
        return texts == null && hasValue(row) ? numbers[row] : 0;
    }

    /** A cell's text, or the digits of its {@link #wideSum}. */
    public @Nullable String textAt(int row) {
        if (hasValue(row)) {
            return texts == null ? null : texts[row];
        }
        return Objects.toString(wideSum(row), null);
    }

    /** {@link #VALUE}, or a code for a null or a failure. */
    public byte state(int row) {
        return states == null ? VALUE : states[row];
    }

    void setState(int row, byte state) {
        if (state != VALUE || states != null) {
            writableStates()[row] = state;
        }
    }

    void copy(int row, Vector from) {
        numbers[row] = from.numbers[row];
        if (texts != null) {
            texts[row] = from.texts()[row];
        }
        copyState(row, from, row);
    }

    void copyState(int row, Vector from, int fromRow) {
        setState(row, from.state(fromRow));
        if (from.wideSums != null && from.wideSum(fromRow) != null) {
            setFailed(row, Failure.OVERFLOW, from.wideSum(fromRow));
        }
    }

    /** These values, uncopied, with nulls where a condition is false. Every row of both must have a value. */
    Vector onlyWhere(Vector condition) {
        Vector result = new Vector(size, numbers, texts);
        byte[] own = result.writableStates();
        for (int row = 0; row < size; row++) {
            long truth = condition.numbers[row];
            own[row] = (byte) (NULL - ((truth | -truth) >>> 63));
        }
        return result;
    }

    /** Makes this column null, or failed, wherever an operand is. */
    Vector inherit(Vector operand) {
        if (operand.states != null) {
            byte[] own = writableStates();
            for (int row = 0; row < size; row++) {
                own[row] = (byte) Math.max(own[row], operand.states[row]);
            }
        }
        return this;
    }

    private byte[] writableStates() {
        if (states == null) {
            states = new byte[size];
        }
        return states;
    }
}
