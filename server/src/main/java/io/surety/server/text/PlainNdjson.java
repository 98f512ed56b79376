package io.surety.server.text;

import java.util.BitSet;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Reads JSON in which each line is exactly one object, with no other inside it. */
final class PlainNdjson {
    private static final JsonFactory JSON = new JsonFactory();

    private final PlainRows rows;
    private final RowBuilder names;
    private final BitSet filled = new BitSet();

    PlainNdjson(PlainRows rows, RowBuilder names) {
        this.rows = rows;
        this.names = names;
    }

    boolean read(byte[] text, int from, int to) {
        int lines = linesInBraces(text, from, to);
        if (lines == 0) {
            return false;
        }
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), text, from, to - from)) {
            for (int line = 0; line < lines; line++) {
                if (parser.nextToken() != JsonToken.START_OBJECT || !rows.begin(null) || !readMembers(parser)) {
                    return false;
                }
            }
            return parser.nextToken() == null;
        } catch (JacksonException _) {
            return false;
        }
    }

    /** How many lines it has, not counting empty ones. 0 unless each is in braces, and with a NUL, as in UTF-16. */
    private static int linesInBraces(byte[] text, int from, int to) {
        int lines = 0;
        for (int start = from, end = from; start < to; start = ++end) {
            for (; end < to && text[end] != '\n' && text[end] != '\r'; end++) {
                if (text[end] == 0) {
                    return 0;
                }
            }
            if (end > start && (text[start] != '{' || text[end - 1] != '}')) {
                return 0;
            }
            lines += end > start ? 1 : 0;
        }
        return lines;
    }

    private boolean readMembers(JsonParser parser) {
        filled.clear();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            int column = names.column(name);
            JsonToken value = parser.nextToken();
            if (column == RowBuilder.IGNORED ? !value.isScalarValue() : !readValue(parser, value, column)) {
                return false;
            }
        }
        return filled.cardinality() == names.columnCount();
    }

    private boolean readValue(JsonParser parser, JsonToken value, int column) {
        if (filled.get(column) || !(value.isNumeric() || value == JsonToken.VALUE_STRING)) {
            return false;
        }
        filled.set(column);
        char[] text = parser.getStringCharacters();
        int to = parser.getStringOffset() + parser.getStringLength();
        int from = RowBuilder.skipSpaces(text, parser.getStringOffset(), to);
        return rows.set(column, text, from, RowBuilder.trimSpaces(text, from, to));
    }
}
