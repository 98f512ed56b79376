package io.surety.cluster.past;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.Json;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.SerializableString;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.ObjectWriter;

/** Writes rows as JSON lines that ingest takes as they are. The time comes first, so no row can pass for an error. */
final class ReadingLines {
    /** A connection holds this much for a reader who has stopped, and nothing charges it. */
    private static final int PIECE_BYTES = 64 << 10;

    private static final ObjectWriter WRITER = Json.MAPPER
            .writer()
            .with(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
            .withRootValueSeparator("");

    private final int[] order;
    private final SerializableString[] names;
    private final ColumnType[] types;
    /** The digits of a time in milliseconds that lie after the point in the stream's unit. It may be negative. */
    private final int timeScale;

    private final ByteArrayOutputStream out = new ByteArrayOutputStream();

    ReadingLines(StreamSchema schema) {
        order = IntStream.concat(
                        IntStream.of(schema.timeColumn()),
                        IntStream.range(0, schema.columns().size()).filter(column -> column != schema.timeColumn()))
                .toArray();
        names = schema.columns().stream()
                .map(column -> new SerializedString(column.name()))
                .toArray(SerializableString[]::new);
        types = schema.columns().stream().map(Column::type).toArray(ColumnType[]::new);
        timeScale = (int) Math.round(Math.log10(schema.timeUnitNanos() / 1e6));
    }

    /** Writes a piece's worth of rows, and returns the first that is left. */
    int write(ReadingBatch rows, int first) {
        int row = first;
        try (JsonGenerator json = WRITER.createGenerator(out)) {
            for (; row < rows.size() && out.size() < PIECE_BYTES; row++) {
                json.writeStartObject();
                for (int column : order) {
                    writeCell(json.writeName(names[column]), rows, row, column);
                }
                json.writeEndObject().writeRaw('\n');
            }
        }
        return row;
    }

    byte[] take() {
        byte[] lines = out.toByteArray();
        out.reset();
        return lines;
    }

    private void writeCell(JsonGenerator json, ReadingBatch rows, int row, int column) {
        ColumnType type = types[column];
        if (rows.schema().mayBeNull(column) && rows.isNull(row, column)) {
            json.writeNull();
        } else if (type.kind() == ColumnType.Kind.VARCHAR) {
            json.writeString(rows.strings(column)[row]);
        } else if (type.kind() == ColumnType.Kind.TIMESTAMP) {
            json.writeNumber(
                    BigDecimal.valueOf(rows.longs(column)[row], timeScale).stripTrailingZeros());
        } else if (type.scale() > 0) {
            json.writeNumber(BigDecimal.valueOf(rows.longs(column)[row], type.scale()));
        } else {
            json.writeNumber(rows.longs(column)[row]);
        }
    }
}
