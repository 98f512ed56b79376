package io.surety.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.Spaces;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.async.ByteArrayFeeder;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/**
 * Reads JSON objects: one a line, indented, or in arrays. The non-blocking parser is fed a line at a time, so it can be
 * reused and yet never reads into the object after a broken one.
 */
final class NdjsonReadings implements TextReader, AutoCloseable {
    static final int STREAM_BUFFER_BYTES = 1 << 13;

    private static final int MAX_LINE_BYTES = 1 << 20;
    private static final String NOT_WHOLE = "the line is not one whole JSON object";
    private static final Pattern TOUCHING = Pattern.compile("}\\s*\\{");
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;
    // Python writes NaN bare. Reading it lets the refusal name the column.
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private final InputStream in;
    private final RowBuilder rows;
    private final String[] recentNames = new String[16];
    private final int[] recentColumns = new int[recentNames.length];
    private JsonParser parser = newParser();
    private byte[] buffer;
    /** The parser has been fed buffer[start, fed). That is a line, or a piece of one that is too long to hold. */
    private int start;

    private int fed;
    private int end;
    private long line;
    /** The last line before this one that is not blank. */
    private long lineAbove;
    /** Blank lines that follow this one in the input, but no longer in the buffer. */
    private long blanksDropped;

    private boolean blank;
    private boolean midLine;
    private int indent;
    private boolean opensValue;
    private boolean hadToken;
    private boolean drained;
    /** How many objects, nested ones included, the parser has opened in what it was last fed. */
    private int objectsOpened;

    /** The line on which the array of rows began; 0 outside one. */
    private long arrayLine;
    /** How deep the parser is in the current row; 0 between rows. */
    private int depth;

    private boolean awaitsValue;

    private long rowLine;
    private int rowIndent;
    private int member;
    private int column = RowBuilder.IGNORED;
    /** The text of the row's first line, if it goes on past that. */
    private String firstLine = "";
    /** Whether the rest of a broken, indented object is being passed over. */
    private boolean skipping;

    /** The last line, if it is an object that may be the value of a name on the line before, or a row after a cut. */
    private byte @Nullable [] valueOrRow;

    private int valueOrRowIndent;
    private long valueOrRowLine;

    NdjsonReadings(InputStream in, RowBuilder rows, int bufferBytes) {
        buffer = new byte[bufferBytes];
        this.in = in;
        this.rows = rows;
    }

    @Override
    public Chunk read(int maxRows) throws IOException {
        while (rows.rows() < maxRows) {
            try {
                JsonToken token = drained ? JsonToken.NOT_AVAILABLE : parser.nextToken();
                if (token != JsonToken.NOT_AVAILABLE) {
                    take(token);
                } else if (!feed()) {
                    break;
                }
            } catch (JacksonException e) {
                boolean gzip = fed - start > 1 && Gzip.beginsWith(buffer[start], buffer[start + 1]);
                refuse("the line is not valid JSON: " + (gzip ? Gzip.NOT_INFLATED : e.getOriginalMessage()));
            }
        }
        return rows.takeChunk();
    }

    @Override
    public Chunk takeFinished() {
        return rows.takeChunk();
    }

    /** Leaves its buffers, and the names that it has seen, to the next parser. */
    @Override
    public void close() {
        parser.close();
    }

    private void take(JsonToken token) {
        hadToken = true;
        if (depth > 0) {
            takeMembers(token);
        } else if (token == JsonToken.START_ARRAY && arrayLine == 0) {
            arrayLine = line;
        } else if (token == JsonToken.END_ARRAY) {
            arrayLine = 0;
        } else if (token == JsonToken.START_OBJECT || arrayLine > 0) {
            beginRow();
            if (token != JsonToken.START_OBJECT) {
                rows.refuseRow(
                        "the array's item is not a JSON object", token.isScalarValue() ? parser.getString() : "");
            }
            takeMembers(token);
        } else {
            refuse(NOT_WHOLE);
        }
    }

    private void beginRow() {
        rows.begin(line);
        rowLine = line;
        member = 0;
        rowIndent = indent;
        column = RowBuilder.IGNORED;
    }

    /** Reads on to the end of the row, or of what the parser has been fed. */
    private void takeMembers(JsonToken first) {
        for (JsonToken token = first; token != JsonToken.NOT_AVAILABLE; token = parser.nextToken()) {
            takeMember(token);
            awaitsValue = token == JsonToken.PROPERTY_NAME;
            int deeper = depth + (token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0);
            JsonToken next = deeper == 0 && arrayLine == 0 ? parser.nextToken() : JsonToken.NOT_AVAILABLE;
            if (next == JsonToken.START_OBJECT && rowLine < line) {
                // Indented objects that were written with nothing between them.
                rows.end();
                beginRow();
                depth = 1;
                continue;
            } else if (next != JsonToken.NOT_AVAILABLE) {
                refuse(NOT_WHOLE + (line == 1 ? ": " + Lines.ENDS_DROPPED : ""));
                return;
            }
            depth = deeper;
            if (depth == 0) {
                rows.end();
                drained = arrayLine == 0;
                return;
            }
        }
    }

    private void takeMember(JsonToken token) {
        objectsOpened += token == JsonToken.START_OBJECT ? 1 : 0;
        if (token == JsonToken.PROPERTY_NAME) {
            column = depth == 1 ? columnOf(parser.currentName()) : RowBuilder.IGNORED;
            if (column == RowBuilder.IGNORED) {
                rows.passOverField(parser.currentName());
                mention();
            }
            return;
        } else if (token == JsonToken.VALUE_NULL && rows.mayBeNull(column)) {
            rows.setNull(column);
        } else if (column != RowBuilder.IGNORED && (token.isNumeric() || token == JsonToken.VALUE_STRING)) {
            char[] text = parser.getStringCharacters();
            int offset = parser.getStringOffset();
            int to = offset + parser.getStringLength();
            int from = Spaces.skipSpaces(text, offset, to);
            rows.set(column, text, from, Spaces.trimSpaces(text, from, to));
        } else if (column != RowBuilder.IGNORED) {
            rows.refuse(column, token == JsonToken.VALUE_NULL ? "is null" : "is neither a number nor a string");
            mention();
        } else if (token.isScalarValue()) {
            mention();
        }
        column = RowBuilder.IGNORED;
    }

    private void mention() {
        if (rows.keepsText() && depth > 0) {
            rows.mention(parser.getString());
        }
    }

    /** Rows mostly have the same names in the same order, and the parser gives the same string for each. */
    private int columnOf(String name) {
        int slot = member++ % recentNames.length;
        if (!name.equals(recentNames[slot])) {
            recentNames[slot] = name;
            recentColumns[slot] = rows.column(name);
        }
        return recentColumns[slot];
    }

    /** Makes the current row, or else the line, invalid, and drops what is left of the line. */
    private void refuse(String cause) {
        if (midLine && arrayLine == 0) {
            throw tooLong();
        } else if (midLine || (arrayLine > 0 && (arrayLine < line || mayHoldMoreObjects()))) {
            // Nothing shows where the array's next row starts.
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST, "cannot read the array on from line " + line + ": " + cause);
        }
        endBrokenRow(cause);
    }

    private boolean mayHoldMoreObjects() {
        return count('{') > objectsOpened;
    }

    private void endBrokenRow(String cause) {
        rows.countRestart(line, 0, cause);
        if (depth == 0) {
            rows.begin(line);
        }
        skipping = depth > 0 && rowLine < line;
        rows.refuseRow(cause, skipping ? firstLine : lineText());
        rows.end();
        depth = 0;
        arrayLine = 0;
        hadToken = true;
        parser.close();
        parser = newParser();
    }

    /** Gives the parser the next line. Returns false at the end of the input. */
    private boolean feed() throws IOException {
        if (depth > 0 && rowLine == line) {
            firstLine = lineText();
        } else if (!hadToken
                && depth == 0
                && arrayLine == 0
                && !lineText().replace("\uFEFF", "").isBlank()) {
            // The parser is waiting for the rest of a damaged character.
            refuse(NOT_WHOLE);
        }
        if (midLine && arrayLine == 0) {
            throw tooLong();
        }
        boolean more;
        do {
            more = nextLine();
            if (valueOrRow != null && !blank) {
                settle(valueOrRow);
            }
            if (skipping && indent <= rowIndent && TOUCHING.matcher(lineText()).lookingAt()) {
                start += indent + 1;
                opensValue = true;
            }
            boolean startsAnother =
                    !more || (opensValue && (indent <= rowIndent || (!awaitsValue && followsCutLine())));
            if (!more && arrayLine > 0) {
                throw new SuretyException(
                        ErrorCode.BAD_REQUEST, "the array that starts on line " + arrayLine + " never ends");
            } else if (depth > 0 && arrayLine == 0 && startsAnother) {
                endBrokenRow(NOT_WHOLE);
            }
            skipping &= !startsAnother;
            if (awaitsValue && opensValue && followsCutLine()) {
                valueOrRow = Arrays.copyOfRange(buffer, start, fed);
                valueOrRowIndent = indent;
                valueOrRowLine = line;
            }
        } while (skipping);
        hadToken = false;
        drained = false;
        objectsOpened = 0;
        if (more) {
            ((ByteArrayFeeder) parser.nonBlockingInputFeeder()).feedInput(buffer, start, fed);
        }
        return more;
    }

    /** Another object right under it, with no comma between, shows that it was no value. It is then read again as a row. */
    private void settle(byte[] lastLine) throws IOException {
        valueOrRow = null;
        if (!opensValue || indent != valueOrRowIndent || !looksWhole()) {
            // If the row turns out broken, its text must show all that was refused.
            firstLine += " " + new String(lastLine, StandardCharsets.UTF_8).strip();
            return;
        }
        if (depth > 0) {
            endBrokenRow(NOT_WHOLE);
        }
        skipping = false;
        unread(lastLine);
        long blanks = line - valueOrRowLine - 1;
        line = valueOrRowLine - 1;
        var _ = nextLine();
        blanksDropped = blanks;
    }

    /** Makes these bytes, and then the present line, the next to be read. */
    private void unread(byte[] bytes) {
        int lack = bytes.length - start;
        if (lack > 0) {
            buffer = Arrays.copyOf(buffer, Math.max(buffer.length, end + lack));
            System.arraycopy(buffer, start, buffer, start + lack, end - start);
            start += lack;
            end += lack;
        }
        start -= bytes.length;
        System.arraycopy(bytes, 0, buffer, start, bytes.length);
        fed = start;
    }

    /** Whether this is a whole object after a row's first line, which ended among its members. */
    private boolean followsCutLine() {
        return depth > 0
                && arrayLine == 0
                && rowLine == lineAbove
                && !parser.streamReadContext().inArray()
                && looksWhole();
    }

    private boolean looksWhole() {
        return !midLine && lineText().endsWith("}") && count('{') == count('}');
    }

    private long count(char wanted) {
        return lineText().chars().filter(each -> each == wanted).count();
    }

    private SuretyException tooLong() {
        return new SuretyException(
                ErrorCode.TOO_LARGE,
                "line " + line + " is longer than " + MAX_LINE_BYTES + " bytes: put each reading on its own line");
    }

    private String lineText() {
        return new String(buffer, start, fed - start, StandardCharsets.UTF_8).strip();
    }

    private boolean nextLine() throws IOException {
        boolean continued = midLine;
        boolean afterReturn = fed > start && buffer[fed - 1] == '\r';
        start = fed;
        if (afterReturn && (start < end || refill()) && buffer[start] == '\n') {
            start++;
        }
        int length = 0;
        boolean ended = false;
        while (!ended && length < MAX_LINE_BYTES && (start + length < end || refill())) {
            int at = findLineEnd(start + length);
            ended = at < end;
            length = at - start + (ended ? 1 : 0);
        }
        fed = start + length;
        midLine = length > 0 && !ended;
        lineAbove = blank ? lineAbove : line;
        line += continued ? 0 : 1 + blanksDropped;
        blanksDropped = 0;
        indent = 0;
        while (indent < length && (buffer[start + indent] == ' ' || buffer[start + indent] == '\t')) {
            indent++;
        }
        blank = ended && indent == length - 1;
        opensValue = indent < length && (buffer[start + indent] == '{' || buffer[start + indent] == '[');
        return length > 0;
    }

    /** Its index, or {@link #end}. Looks at eight bytes at a time. */
    private int findLineEnd(int from) {
        int at = from;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            long word = (long) LONGS.get(buffer, at);
            long zeros = zerosIn(word ^ (EACH_BYTE * '\n')) | zerosIn(word ^ (EACH_BYTE * '\r'));
            if (zeros != 0) {
                return at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
            }
        }
        while (at < end && buffer[at] != '\n' && buffer[at] != '\r') {
            at++;
        }
        return at;
    }

    /** Its lowest set bit is in the word's lowest byte of 0. */
    private static long zerosIn(long word) {
        return (word - EACH_BYTE) & ~word & (EACH_BYTE << 7);
    }

    /** Ends the last line if the input does not. Returns whether there are more bytes. */
    private boolean refill() throws IOException {
        end -= start;
        System.arraycopy(buffer, start, buffer, 0, end);
        start = 0;
        if (end == buffer.length) {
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
