package io.surety.cluster.past;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.Json;
import java.util.stream.IntStream;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Writes rows as JSON lines that ingest takes as they are. The time comes first, so no row can pass for an error. It writes
 * numbers itself, since those of a JSON library took half of a read's time.
 */
final class ReadingLines {
    /** A connection holds this much for a reader who has stopped, and nothing charges it. */
    private static final int PIECE_BYTES = 64 << 10;

    private static final byte[] NULL = "null".getBytes(UTF_8);

    private final int[] order;
    /** By column, all that comes between the value before and its own. */
    private final byte[][] openings;

    private final ColumnType[] types;
    /** The digits of a time in milliseconds that lie after the point in the stream's unit. It may be negative. */
    private final int timeScale;

    private final ByteWriter out = new ByteWriter();
    /** A number is written from its last digit back. */
    private final byte[] digits = new byte[32];

    ReadingLines(StreamSchema schema) {
        order = IntStream.concat(
                        IntStream.of(schema.timeColumn()),
                        IntStream.range(0, schema.columns().size()).filter(column -> column != schema.timeColumn()))
                .toArray();
        openings = IntStream.range(0, order.length)
                .mapToObj(column -> (column == schema.timeColumn() ? "{" : ",")
                        + Json.MAPPER.writeValueAsString(
                                schema.columns().get(column).name()) + ":")
                .map(opening -> opening.getBytes(UTF_8))
                .toArray(byte[][]::new);
        types = schema.columns().stream().map(Column::type).toArray(ColumnType[]::new);
        timeScale = (int) Math.round(Math.log10(schema.timeUnitNanos() / 1e6));
    }

    /** Writes a piece's worth of rows, and returns the first that is left. */
    int write(ReadingBatch rows, int first) {
        int row = first;
        for (; row < rows.size() && out.size() < PIECE_BYTES; row++) {
            for (int column : order) {
                put(openings[column]);
                writeCell(rows, row, column);
            }
            out.putByte('}').putByte('\n');
        }
        return row;
    }

    byte[] take() {
        byte[] lines = out.toBytes();
        out.resize(0);
        return lines;
    }

    private void writeCell(ReadingBatch rows, int row, int column) {
        ColumnType type = types[column];
        if (rows.schema().mayBeNull(column) && rows.isNull(row, column)) {
            put(NULL);
        } else if (type.kind() == ColumnType.Kind.VARCHAR) {
            out.putByte('"');
            put(JsonStringEncoder.getInstance().quoteAsUTF8(rows.strings(column)[row]));
            out.putByte('"');
        } else if (type.kind() == ColumnType.Kind.TIMESTAMP) {
            writeTime(rows.longs(column)[row]);
        } else {
            writeNumber(rows.longs(column)[row], type.scale());
        }
    }

    /** With no more digits after the point than it needs. */
    private void writeTime(long timeMs) {
        long unscaled = timeMs;
        int scale = timeScale;
        for (; scale > 0 && unscaled % 10 == 0; scale--) {
            unscaled /= 10;
        }
        writeNumber(unscaled, Math.max(0, scale));
        for (; scale < 0 && timeMs != 0; scale++) {
            out.putByte('0');
        }
    }

    private void writeNumber(long unscaled, int scale) {
        int at = digits.length;
        // Negative, since the least long has no positive twin.
        long rest = unscaled > 0 ? -unscaled : unscaled;
        for (int written = 0; rest != 0 || written <= scale; written++) {
            if (written == scale && scale > 0) {
                digits[--at] = '.';
            }
            digits[--at] = (byte) ('0' - rest % 10);
            rest /= 10;
        }
        if (unscaled < 0) {
            digits[--at] = '-';
        }
        out.putRaw(digits, at, digits.length - at);
    }

    private void put(byte[] bytes) {
        out.putRaw(bytes, 0, bytes.length);
    }
}
