package io.surety.server.text;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads one field's text as the type of its column. */
final class FieldParser {
    private final ColumnType[] types;
    private final RoundingMode[] roundings;
    private final Numbers numbers;
    private final Times times;

    FieldParser(StreamSchema schema, TextOptions options) {
        types = schema.columns().stream().map(column -> column.type()).toArray(ColumnType[]::new);
        // Rounding a key would silently merge two devices.
        roundings = new RoundingMode[types.length];
        Arrays.fill(roundings, RoundingMode.UNNECESSARY);
        schema.valueColumns().forEach(column -> roundings[column] = RoundingMode.HALF_UP);
        numbers = new Numbers(options.decimalComma());
        times = new Times(schema, options, numbers);
    }

    void parse(char[] text, int from, int to, ReadingBatch batch, int row, int column) throws BadValueException {
        if (from == to) {
            throw new BadValueException("is empty");
        }
        switch (types[column].kind()) {
            case VARCHAR -> batch.strings(column)[row] = checked(new String(text, from, to - from));
            case TIMESTAMP -> batch.longs(column)[row] = times.parse(text, from, to);
            default -> batch.longs(column)[row] = number(text, from, to, column);
        }
    }

    private long number(char[] text, int from, int to, int column) throws BadValueException {
        ColumnType type = types[column];
        long value = numbers.parse(text, from, to, type.scale(), roundings[column]);
        if (type.kind() == ColumnType.Kind.DECIMAL && type.precision() < Numbers.MAX_DIGITS) {
            long limit = Numbers.powerOfTen(type.precision());
            if (value >= limit || value <= -limit) {
                throw new BadValueException("is out of range for " + type);
            }
        }
        return value;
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
