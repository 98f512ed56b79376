package io.surety.server.text;

import io.surety.protocol.StreamSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;

/** Reads one stream's short messages, one after another, without making a reader for each. Not thread-safe. */
public final class MessageReader {
    /** A longer message gets a reader of its own, so that this one's buffers stay small. */
    private static final int MAX_BYTES = 8 << 10;

    private final StreamSchema schema;
    private final RowBuilder rows;
    private final CsvReadings csv;

    public MessageReader(StreamSchema schema) {
        this.schema = schema;
        rows = new RowBuilder(schema, TextOptions.DEFAULTS, 0);
        csv = new CsvReadings(new Lines(), rows, TextOptions.DEFAULTS);
    }

    /** As {@link TextReader#ofMessage} would, but the chunk lasts only until the next call. */
    public Chunk read(TextReader.Format format, byte[] message, int maxRows) throws IOException {
        if (message.length > MAX_BYTES) {
            return TextReader.ofMessage(format, message, schema).read(maxRows);
        }
        rows.restart();
        TextReader reader = switch (format) {
            case CSV -> csv.load(message);
            case NDJSON -> new NdjsonReadings(new ByteArrayInputStream(message), rows, message.length + 1);
        };
        return reader.read(maxRows);
    }
}
