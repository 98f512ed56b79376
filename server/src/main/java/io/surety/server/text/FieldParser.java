package io.surety.server.text;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;

/** Reads one field's text as the type of its column. */
final class FieldParser {
    /** What a column's type means for its text, worked out once. */
    private record Form(ColumnType type, ColumnType.Kind kind, int scale, RoundingMode rounding, long largest) {
        Form(ColumnType type, RoundingMode rounding) {
            this(type, type.kind(), type.scale(), rounding, largest(type));
        }

        private static long largest(ColumnType type) {
            return type.kind() == ColumnType.Kind.DECIMAL && type.precision() < Numbers.MAX_DIGITS
                    ? Numbers.powerOfTen(type.precision()) - 1
                    : Long.MAX_VALUE;
        }
    }

    private final Form[] forms;
    private final Numbers numbers;
    private final Times times;

    FieldParser(StreamSchema schema, TextOptions options) {
        forms = new Form[schema.columns().size()];
        for (int column = 0; column < forms.length; column++) {
            // Rounding a key would silently merge two devices.
            boolean identifies =
                    column == schema.sequenceColumn() || schema.keyColumns().contains(column);
            forms[column] = new Form(
                    schema.columns().get(column).type(), identifies ? RoundingMode.UNNECESSARY : RoundingMode.HALF_UP);
        }
        numbers = new Numbers(options.decimalComma());
        times = new Times(schema, options, numbers);
    }

    void parse(char[] text, int from, int to, ReadingBatch batch, int row, int column) throws BadValueException {
        Form form = forms[column];
        if (from == to) {
            throw new BadValueException("is empty");
        } else if (form.kind == ColumnType.Kind.VARCHAR) {
            batch.strings(column)[row] = checked(new String(text, from, to - from));
        } else if (form.kind == ColumnType.Kind.TIMESTAMP) {
            batch.longs(column)[row] = times.parse(text, from, to);
        } else {
            long value = numbers.parse(text, from, to, form.scale, form.rounding);
            if (form.largest != Long.MAX_VALUE && (value > form.largest || value < -form.largest)) {
                throw new BadValueException("is out of range for " + form.type);
            }
            batch.longs(column)[row] = value;
        }
    }

    private static String checked(String text) throws BadValueException {
        if (text.length() > ReadingBatch.MAX_TEXT_BYTES / 3
                && text.getBytes(StandardCharsets.UTF_8).length > ReadingBatch.MAX_TEXT_BYTES) {
            throw new BadValueException("is longer than " + ReadingBatch.MAX_TEXT_BYTES + " bytes");
        }
        // The decoder puts the replacement character for bytes that it cannot read, which would merge different keys.
        if (text.indexOf(0xFFFD) >= 0) {
            throw new BadValueException("has bytes that are not text in this encoding: use the option encoding");
        }
        return text;
    }
}
