package io.surety.operators.rows;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Rows;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import tools.jackson.core.io.NumberOutput;

/** Writes some columns of each row of one line as a JSON array, with the text that {@link JsonValues} gives. */
final class JsonArrays {
    private static final int LONG_CHARS = 20;
    private static final int MOST_QUICK_SCALE = 18;
    private static final int MOST_REMEMBERED = 1_024;
    private static final byte[] NULL = "null".getBytes(StandardCharsets.UTF_8);

    private final int firstColumn;
    private final ColumnType[] types;

    // The texts of recent numbers that are dear to write, by column and then by hash. Shares and times often repeat.
    private final long[][] numbers;
    private final byte[][][] texts;
    private final int remembered;

    JsonArrays(int firstColumn, List<ColumnType> types, int rowCount) {
        this.firstColumn = firstColumn;
        this.types = types.toArray(ColumnType[]::new);
        remembered = Integer.highestOneBit(Math.clamp(rowCount, 1, MOST_REMEMBERED));
        numbers = new long[types.size()][];
        texts = new byte[types.size()][][];
    }

    /** With commas between them. */
    void write(Rows rows, int from, int to, ByteWriter out) {
        for (int row = from; row < to; row++) {
            (row == from ? out : out.putByte(',')).putByte('[');
            for (int index = 0; index < types.length; index++) {
                write(index, rows.column(firstColumn + index), row, index == 0 ? out : out.putByte(','));
            }
            out.putByte(']');
        }
    }

    private void write(int index, Vector cells, int row, ByteWriter out) {
        ColumnType.Kind kind = types[index].kind();
        if (!cells.hasValue(row)) {
            JsonValues.write(out, NULL);
        } else if (kind == ColumnType.Kind.BIGINT) {
            out.resize(NumberOutput.outputLong(cells.numbers()[row], out.reserve(LONG_CHARS), out.size()));
        } else if (kind == ColumnType.Kind.VARCHAR) {
            writeText(cells.texts()[row], out);
        } else if (kind == ColumnType.Kind.DECIMAL && isShort(cells.numbers()[row], types[index].scale())) {
            writeDecimal(cells.numbers()[row], types[index].scale(), out);
        } else {
            JsonValues.write(out, textOf(index, cells.numbers()[row]));
        }
    }

    private static boolean isShort(long unscaled, int scale) {
        return scale > 0 && scale <= MOST_QUICK_SCALE && unscaled != Long.MIN_VALUE;
    }

    /** The fraction is written after a 1, which keeps its leading zeros and then becomes the point. */
    private static void writeDecimal(long unscaled, int scale, ByteWriter out) {
        long unit = Math.powExact(10L, scale);
        long size = Math.abs(unscaled);
        byte[] bytes = (unscaled < 0 ? out.putByte('-') : out).reserve(2 * LONG_CHARS);
        int point = NumberOutput.outputLong(size / unit, bytes, out.size());
        out.resize(NumberOutput.outputLong(unit + size % unit, bytes, point));
        bytes[point] = '.';
    }

    private byte[] textOf(int index, long number) {
        if (texts[index] == null) {
            numbers[index] = new long[remembered];
            texts[index] = new byte[remembered][];
        }
        int slot = (int) (((number ^ (number >>> 32)) * 0x9E3779B97F4A7C15L) >>> 48) & (remembered - 1);
        byte[] text = texts[index][slot];
        if (text == null || numbers[index][slot] != number) {
            StringBuilder json = new StringBuilder(2 * LONG_CHARS);
            JsonValues.appendNumber(json, number, types[index]);
            text = json.toString().getBytes(StandardCharsets.UTF_8);
            numbers[index][slot] = number;
            texts[index][slot] = text;
        }
        return text;
    }

    /** Most texts need no escapes, and are copied. */
    private static void writeText(String text, ByteWriter out) {
        byte[] bytes = out.reserve(text.length() + 2);
        int at = out.size();
        bytes[at++] = '"';
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c < ' ' || c > '~' || c == '"' || c == '\\') {
                JsonValues.write(out, JsonValues.quote(text));
                return;
            }
            bytes[at++] = (byte) c;
        }
        bytes[at++] = '"';
        out.resize(at);
    }
}
