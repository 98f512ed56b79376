package io.surety.server.text;

import io.surety.protocol.StreamSchema;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Texts that are read one after another, such as an export's files. An hour that occurs twice may span them. */
public final class TextSeries {
    private @Nullable RepeatedTimes repeatedTimes;

    /** A live text's rows are sent as they come, so one with a stray quote must not hold back the next. */
    public TextReader openNext(
            TextReader.Format format, InputStream in, StreamSchema schema, TextOptions options, boolean live)
            throws IOException {
        if (repeatedTimes == null) {
            repeatedTimes = RepeatedTimes.inOrder(options.repeatedHour());
        } else {
            repeatedTimes.beginText();
        }
        return open(format, in, new RowBuilder(schema, options, 0, repeatedTimes), options, live);
    }

    static TextReader open(TextReader.Format format, InputStream in, RowBuilder rows, TextOptions options, boolean live)
            throws IOException {
        return switch (format) {
            case CSV -> new CsvReadings(new Lines(Decoding.rows(in, options.charset())), rows, options, live);
            case NDJSON -> new NdjsonReadings(in, rows, NdjsonReadings.STREAM_BUFFER_BYTES);
        };
    }
}
