package io.surety.server.text;

import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;

/** Reads readings from text, a chunk at a time. The caller closes the input. */
public interface TextReader {
    /** The formats of readings as text. */
    enum Format {
        CSV,
        NDJSON
    }

    /** For a text that is in memory. */
    static TextReader open(Format format, byte[] bytes, StreamSchema schema, TextOptions options) throws IOException {
        Text text = inMemory(format, bytes, options);
        return new TextSeries(schema, List.of(text), OptionalLong::empty)
                .open(0, text.content().open());
    }

    private static Text inMemory(Format format, byte[] bytes, TextOptions options) {
        return new Text(format, () -> new ByteArrayInputStream(bytes), bytes.length, options, false);
    }

    /** For a short text in UTF-8. A stream's buffers would be hundreds of times its size. */
    static TextReader ofMessage(Format format, byte[] message, StreamSchema schema) {
        return ofMessage(format, message, schema, TextOptions.DEFAULTS);
    }

    static TextReader ofMessage(Format format, byte[] message, StreamSchema schema, TextOptions options) {
        DecimalMarks marks = new DecimalMarks(options.decimalMark(), inMemory(format, message, options), schema);
        RowBuilder rows = new RowBuilder(schema, options, message.length, marks, null);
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
