package io.surety.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.SuretyException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * A file, a request's body or a pipe.
 *
 * @param bytes about how long it is, from which the first chunk is sized; 0 if that is not known
 * @param live whether it can be read only once, and its rows go late while the reader waits for more
 */
public record Text(TextReader.Format format, Content content, long bytes, TextOptions options, boolean live) {
    private static final int SURVEY_ROWS = 1024;
    private static final int SEARCH_CHARS = 4096;

    /** Gives the text from its start, each time that a doubt has to be settled from all of it. */
    public interface Content {
        InputStream open() throws IOException;
    }

    static Text inMemory(TextReader.Format format, byte[] bytes, TextOptions options) {
        return new Text(format, () -> new ByteArrayInputStream(bytes), bytes.length, options, false);
    }

    TextReader read(InputStream in, RowBuilder rows) throws IOException {
        return switch (format) {
            case CSV -> new CsvReadings(new Lines(Decoding.rows(in, options.charset())), rows, options, this);
            case NDJSON -> new NdjsonReadings(in, rows, NdjsonReadings.STREAM_BUFFER_BYTES);
        };
    }

    /** Passes the rows through a builder, and keeps none. */
    void survey(RowBuilder rows, BooleanSupplier settled) {
        surveyUntil(rows, _ -> settled.getAsBoolean());
    }

    /** @param settled asked before each chunk, the last of which is empty */
    void surveyUntil(RowBuilder rows, Predicate<TextReader> settled) {
        try (InputStream in = content.open()) {
            TextReader reader = read(in, rows);
            boolean more = true;
            while (more && !settled.test(reader)) {
                more = reader.read(SURVEY_ROWS).rows() > 0;
            }
        } catch (IOException | SuretyException _) {
            // The rows end here for their own reader too, which says why.
        }
    }

    /** False only if it surely has none. This takes a small part of the time that a survey does. */
    boolean mayHave(char wanted) {
        // In UTF-8, and in whatever a byte-order mark can name, a character of ASCII shows as its byte.
        return (wanted > Byte.MAX_VALUE || !options.charset().equals(UTF_8) || mayHaveByte(wanted))
                && decodesTo(wanted);
    }

    private boolean mayHaveByte(char wanted) {
        try (InputStream in = content.open()) {
            byte[] buffer = new byte[SEARCH_CHARS];
            for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
                if (new String(buffer, 0, count, ISO_8859_1).indexOf(wanted) >= 0) {
                    return true;
                }
            }
            return false;
        } catch (IOException | SuretyException _) {
            return true;
        }
    }

    private boolean decodesTo(char wanted) {
        try (InputStream in = content.open()) {
            Reader text = Decoding.rows(in, options.charset());
            char[] buffer = new char[SEARCH_CHARS];
            for (int count = text.read(buffer); count >= 0; count = text.read(buffer)) {
                if (new String(buffer, 0, count).indexOf(wanted) >= 0) {
                    return true;
                }
            }
            return false;
        } catch (IOException | SuretyException _) {
            return true;
        }
    }
}
