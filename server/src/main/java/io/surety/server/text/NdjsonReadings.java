package io.surety.server.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.async.ByteArrayFeeder;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/**
 * Reads one JSON object a line. The non-blocking parser is fed a line at a time, so it can be reused and yet never reads
 * past the end of a broken line.
 */
final class NdjsonReadings implements TextReader {
    static final int STREAM_BUFFER_BYTES = 1 << 13;

    private static final int MAX_LINE_BYTES = 1 << 20;
    // Python writes NaN bare. Reading it lets the refusal name the column.
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private final InputStream in;
    private final RowBuilder rows;
    private JsonParser parser = newParser();
    private byte[] buffer;
    private int start;
    private int end;
    private long line;

    NdjsonReadings(InputStream in, RowBuilder rows, int bufferBytes) {
        buffer = new byte[bufferBytes];
        this.in = in;
        this.rows = rows;
    }

    @Override
    public Chunk read(int maxRows) throws IOException {
        int lineEnd;
        while (rows.rows() < maxRows && (lineEnd = findLineEnd()) > 0) {
            rows.begin(++line);
            readLine(lineEnd);
            start = lineEnd;
        }
        return rows.takeChunk();
    }

    private void readLine(int lineEnd) {
        try {
            ((ByteArrayFeeder) parser.nonBlockingInputFeeder()).feedInput(buffer, start, lineEnd);
            JsonToken first = parser.nextToken();
            if (first == JsonToken.NOT_AVAILABLE && isBlank(lineEnd)) {
                rows.cancel();
                return;
            }
            if (first != JsonToken.START_OBJECT || !readMembers() || parser.nextToken() != JsonToken.NOT_AVAILABLE) {
                refuse("the line is not one whole JSON object");
            }
        } catch (JacksonException e) {
            refuse("the line is not valid JSON: " + e.getOriginalMessage());
        }
        rows.end();
    }

    /** Returns whether the object ends on this line. */
    private boolean readMembers() {
        int column = RowBuilder.IGNORED;
        for (int depth = 1; depth > 0; ) {
            JsonToken token = parser.nextToken();
            if (token == JsonToken.NOT_AVAILABLE) {
                return false;
            } else if (token == JsonToken.PROPERTY_NAME) {
                column = depth == 1 ? rows.column(parser.currentName()) : RowBuilder.IGNORED;
                continue;
            } else if (column != RowBuilder.IGNORED && (token.isNumeric() || token == JsonToken.VALUE_STRING)) {
                char[] text = parser.getStringCharacters();
                rows.set(column, text, parser.getStringOffset(), parser.getStringOffset() + parser.getStringLength());
            } else if (column != RowBuilder.IGNORED) {
                rows.refuse(column, token == JsonToken.VALUE_NULL ? "is null" : "is neither a number nor a string");
            }
            column = RowBuilder.IGNORED;
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        }
        return true;
    }

    private void refuse(String cause) {
        rows.refuseRow(cause);
        parser.close();
        parser = newParser();
    }

    private boolean isBlank(int lineEnd) {
        return new String(buffer, start, lineEnd - start, StandardCharsets.UTF_8)
                .replace("\uFEFF", "")
                .isBlank();
    }

    /** Buffers the next line and returns the index after its line feed; 0 at the end of the input. */
    private int findLineEnd() throws IOException {
        int at = start;
        while (true) {
            for (; at < end; at++) {
                if (buffer[at] == '\n') {
                    return at + 1;
                }
            }
            at -= start;
            if (!refill()) {
                return 0;
            }
        }
    }

    private boolean refill() throws IOException {
        end -= start;
        System.arraycopy(buffer, start, buffer, 0, end);
        start = 0;
        if (end >= MAX_LINE_BYTES) {
            throw new SuretyException(
                    ErrorCode.TOO_LARGE,
                    "line " + (line + 1) + " is longer than " + MAX_LINE_BYTES
                            + " bytes: put each reading on its own line");
        } else if (end == buffer.length) {
            buffer = Arrays.copyOf(buffer, 2 * end);
        }
        int count = in.read(buffer, end, buffer.length - end);
        if (count >= 0) {
            end += count;
        } else if (end > 0) {
            buffer[end++] = '\n';
        }
        return end > 0;
    }

    private static JsonParser newParser() {
        return JSON.createNonBlockingByteArrayParser(ObjectReadContext.empty());
    }
}
