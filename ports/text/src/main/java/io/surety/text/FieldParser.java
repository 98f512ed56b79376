package io.surety.text;

import io.surety.protocol.ColumnType;
import io.surety.protocol.NullCodes;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * Reads one field's text as the type of its column. A cause of failure is returned, and is no exception, so that a file
 * of bad rows costs no more than a good one. It completes a sentence that starts with the field's text.
 */
final class FieldParser {
    /** What a column's type means for its text, worked out once. */
    private record Form(
            ColumnType type, ColumnType.Kind kind, int scale, RoundingMode rounding, long largest, Numbers numbers) {
        Form(ColumnType type, RoundingMode rounding, Numbers numbers) {
            this(type, type.kind(), type.scale(), rounding, largest(type), numbers);
        }

        private static long largest(ColumnType type) {
            return type.kind() == ColumnType.Kind.DECIMAL && type.precision() < Numbers.MAX_DIGITS
                    ? Numbers.powerOfTen(type.precision()) - 1
                    : Long.MAX_VALUE;
        }
    }

    final Times times;
    private final Form[] forms;

    FieldParser(StreamSchema schema, TextOptions options, DecimalMarks marks, boolean hasPlacer) {
        forms = new Form[schema.columns().size()];
        for (int column = 0; column < forms.length; column++) {
            forms[column] = new Form(
                    schema.columns().get(column).type(),
                    schema.identifies(column) ? RoundingMode.UNNECESSARY : RoundingMode.HALF_UP,
                    new Numbers(marks, column));
        }
        times = new Times(schema, options, forms[schema.timeColumn()].numbers, hasPlacer);
    }

    void restart(DecimalMarks ofNextText) {
        for (Form form : forms) {
            form.numbers.restart(ofNextText);
        }
        times.restart();
    }

    /** Returns null, or why the field cannot be read. */
    @Nullable
    String parse(char[] text, int from, int to, ReadingBatch batch, int row, int column) {
        Form form = forms[column];
        if (from == to && batch.schema().mayBeNull(column)) {
            batch.setNull(row, column);
            return null;
        } else if (from == to) {
            return "is empty";
        } else if (form.kind == ColumnType.Kind.VARCHAR) {
            batch.strings(column)[row] = new String(text, from, to - from);
            return checkText(batch.strings(column)[row]);
        }
        long[] values = batch.longs(column);
        if (form.kind == ColumnType.Kind.TIMESTAMP) {
            return times.parse(text, from, to, values, row);
        }
        String problem = form.numbers.parse(text, from, to, form.scale, form.rounding, values, row);
        if (problem == null
                && form.largest != Long.MAX_VALUE
                && (values[row] > form.largest || values[row] < -form.largest)) {
            return "is out of range for " + form.type;
        }
        if (problem == null
                && values[row] == NullCodes.NULL
                && column >= batch.schema().requiredColumns()) {
            return "is out of range for a column that may be null";
        }
        return problem;
    }

    /** Says false if the field needs {@link #parse}. */
    boolean parsePlain(char[] text, int from, int to, long digits, int markAt, long[] values, int row, int column) {
        Form form = forms[column];
        if (form.kind == ColumnType.Kind.TIMESTAMP) {
            return times.parsePlain(text, from, to, digits, markAt, values, row);
        }
        return form.kind != ColumnType.Kind.VARCHAR
                && form.numbers.parsePlain(text, from, to, digits, markAt, form.scale, values, row)
                && Math.abs(values[row]) <= form.largest;
    }

    private static @Nullable String checkText(String text) {
        String problem = ReadingBatch.problemWithText(text);
        return problem != null && Decoding.lostBytes(text)
                ? "has bytes that are not text in this encoding: use the option encoding"
                : problem;
    }
}
