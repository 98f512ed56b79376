package io.surety.operators.rows;

import io.surety.operators.expression.Numbers;
import io.surety.operators.expression.Vector;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.io.NumberOutput;

/** Writes SQL values as JSON. A DECIMAL keeps its scale, and a TIMESTAMP is epoch seconds, as window_end is. */
final class JsonValues {
    private static final int MAX_LONG_CHARS = 20;
    private static final int DOUBLE_SLOT_BITS = 9;

    // A double takes longer to print than the rest of its row, and shares and averages repeat.
    private final long[] recentDoubles = new long[1 << DOUBLE_SLOT_BITS];
    private final byte[] @Nullable [] recentTexts = new byte[recentDoubles.length][];

    static void write(ByteWriter out, String json) {
        write(out, json.getBytes(StandardCharsets.UTF_8));
    }

    static void write(ByteWriter out, byte[] json) {
        out.putRaw(json, 0, json.length);
    }

    static void writeText(String text, ByteWriter out) {
        write(out.putByte('"'), JsonStringEncoder.getInstance().quoteAsUTF8(text));
        out.putByte('"');
    }

    void write(Vector values, int row, ColumnType type, ByteWriter out) {
        if (!values.hasValue(row)) {
            write(out, "null");
            return;
        }
        long number = values.numbers()[row];
        switch (type.kind()) {
            case BIGINT -> writeLong(number, out);
            case DECIMAL -> writeDecimal(number, type.scale(), out);
            case TIMESTAMP -> writeSeconds(number, out);
            case DOUBLE -> writeDouble(number, out);
            case BOOLEAN -> write(out, Boolean.toString(number != 0));
            case VARCHAR -> writeText(values.texts()[row], out);
        }
    }

    private static void writeLong(long number, ByteWriter out) {
        out.resize(NumberOutput.outputLong(number, out.reserve(MAX_LONG_CHARS), out.size()));
    }

    private static void writeDecimal(long unscaled, int scale, ByteWriter out) {
        if (scale == 0) {
            writeLong(unscaled, out);
            return;
        }
        long one = Numbers.powerOfTen(scale);
        writeLong(Math.abs(unscaled / one), unscaled < 0 ? out.putByte('-') : out);
        // The added one keeps the fraction's leading zeros, and its digit becomes the point.
        int point = out.size();
        writeLong(one + Math.abs(unscaled % one), out);
        out.reserve(0)[point] = '.';
    }

    private static void writeSeconds(long ms, ByteWriter out) {
        int zeros = ms % 1000 == 0 ? 3 : ms % 100 == 0 ? 2 : ms % 10 == 0 ? 1 : 0;
        writeDecimal(ms / Numbers.powerOfTen(zeros), 3 - zeros, out);
    }

    private void writeDouble(long bits, ByteWriter out) {
        int slot = (int) (HashCommon.mix(bits) >>> -DOUBLE_SLOT_BITS);
        byte[] text = recentTexts[slot];
        if (text == null || recentDoubles[slot] != bits) {
            text = Double.toString(Double.longBitsToDouble(bits)).getBytes(StandardCharsets.US_ASCII);
            recentDoubles[slot] = bits;
            recentTexts[slot] = text;
        }
        write(out, text);
    }
}
