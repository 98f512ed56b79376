package io.surety.text;

import io.surety.protocol.StreamSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one stream's short texts in UTF-8, each as if it were the only one. Setting up a reader costs more than several rows,
 * so this keeps what does not depend on the text. Not thread-safe.
 */
public final class Messages {
    private final StreamSchema schema;
    private final TextOptions options;
    private final RowBuilder rows;
    private CsvReadings.@Nullable Opening lastOpening;

    public Messages(StreamSchema schema) {
        this(schema, TextOptions.DEFAULTS, null);
    }

    Messages(StreamSchema schema, TextOptions options, @Nullable LiveHour hour) {
        this.schema = schema;
        this.options = options;
        rows = new RowBuilder(schema, options, hour);
    }

    /** As {@link TextReader#read}, for a text's first rows. The next call overwrites the chunk's arrays. */
    public Chunk read(TextReader.Format format, byte[] message, int maxRows) throws IOException {
        return read(format, message, maxRows, _ -> {});
    }

    /** @param constants gives new values to those of the options */
    Chunk read(TextReader.Format format, byte[] message, int maxRows, Consumer<RowBuilder> constants)
            throws IOException {
        Text text = Text.inMemory(format, message, options);
        DecimalMarks marks = new DecimalMarks(options.decimalMark(), text, schema);
        rows.restart(marks);
        constants.accept(rows);
        if (format == TextReader.Format.NDJSON) {
            try (NdjsonReadings json =
                    new NdjsonReadings(new ByteArrayInputStream(message), rows, message.length + 1)) {
                return json.read(maxRows);
            }
        }
        String decoded = Decoding.message(message);
        marks.noteQuotes(decoded.indexOf('"') >= 0);
        CsvReadings csv = new CsvReadings(new Lines(decoded), rows, options, text);
        csv.opening = lastOpening;
        Chunk chunk = csv.read(maxRows);
        lastOpening = csv.opening;
        return chunk;
    }
}
