package io.surety.server.text;

import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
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
        RowBuilder rows = new RowBuilder(schema, options);
        return switch (format) {
            case CSV -> new CsvReadings(in, rows, options);
            case NDJSON -> new NdjsonReadings(in, rows);
        };
    }

    /**
     * The next rows; none at the end. A row that cannot be read is invalid alone.
     *
     * @throws SuretyException if the text as a whole cannot be read, naming the cause and any option that reads it
     */
    Chunk read(int maxRows) throws IOException;
}
