package io.surety.server.text;

import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reads readings from text, a chunk at a time. The caller closes the input. */
public interface TextReader {
    /** The formats of readings as text. */
    enum Format {
        CSV,
        NDJSON
    }

    static TextReader open(Format format, InputStream in, StreamSchema schema, TextOptions options) throws IOException {
        return open(format, in, 0, schema, options);
    }

    /** For a text of about so many bytes, from which the first chunk is sized. */
    static TextReader open(Format format, InputStream in, long bytes, StreamSchema schema, TextOptions options)
            throws IOException {
        return TextSeries.open(format, in, new RowBuilder(schema, options, bytes), options, false);
    }

    /** For a short text in UTF-8. A stream's buffers would be hundreds of times its size. */
    static TextReader ofMessage(Format format, byte[] message, StreamSchema schema) {
        return ofMessage(format, message, schema, TextOptions.DEFAULTS);
    }

    static TextReader ofMessage(Format format, byte[] message, StreamSchema schema, TextOptions options) {
        RowBuilder rows = new RowBuilder(schema, options, message.length);
        return switch (format) {
            case CSV -> new CsvReadings(new Lines(Decoding.message(message)), rows, options, false);
            case NDJSON -> new NdjsonReadings(new ByteArrayInputStream(message), rows, message.length + 1);
        };
    }

    /**
     * The next rows; none at the end. A row that cannot be read is invalid alone.
     *
     * @throws SuretyException if the text as a whole cannot be read, naming the cause and any option that reads it
     */
    Chunk read(int maxRows) throws IOException;
}
