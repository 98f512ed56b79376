package io.surety.server.text;

import java.io.IOException;
import java.util.Arrays;

/** Finds a CSV record's fields one at a time, as RFC 4180 has them, but with spaces allowed around quotes. */
final class CsvFields {
    /** In place of a field's end. */
    static final int STRAY_QUOTE = -1;

    /** The field is text[from, to), without its quotes and outer spaces. */
    char[] text = {};

    int from;
    int to;
    boolean quoted;

    // Of the record so far.
    /** Line ends inside quotes. */
    int lineEnds;
    /** Those of them that end a line with something on it. */
    int filledLineEnds;
    /** Separators in the fields that have such line ends. */
    int separatorsAmongLines;
    /** How far the search for a closing quote went. */
    int searchedTo;

    private final Lines lines;
    private char[] unquoted = {};

    CsvFields(Lines lines) {
        this.lines = lines;
    }

    void beginRecord() {
        lineEnds = 0;
        filledLineEnds = 0;
        separatorsAmongLines = 0;
    }

    /** Reads the field that starts at an index of the lines, and returns that of the separator or line end after it. */
    int read(int start, char separator) throws IOException {
        char[] source = lines.text;
        int first = source[start] > ' ' ? start : passSpaces(source, start, separator);
        quoted = source[first] == '"';
        if (quoted) {
            return readQuoted(first + 1, separator);
        }
        int end = first;
        for (char next = source[end]; next != separator && (next > '\r' || !Lines.isEnd(next)); ) {
            next = source[++end];
        }
        found(source, first, end);
        return end;
    }

    private int readQuoted(int first, char separator) throws IOException {
        int length = 0;
        int at = first;
        for (; ; at++) {
            if (at == lines.whole && !lines.extend()) {
                searchedTo = at;
                return STRAY_QUOTE;
            }
            char next = lines.text[at];
            if (next == '"' && lines.text[++at] != '"') {
                break;
            } else if (length == unquoted.length) {
                unquoted = Arrays.copyOf(unquoted, Math.max(64, 2 * length));
            }
            unquoted[length++] = next;
        }
        searchedTo = at;
        int end = passSpaces(lines.text, at, separator);
        if (lines.text[end] != separator && !Lines.isEnd(lines.text[end])) {
            return STRAY_QUOTE;
        }
        countLines(length, separator);
        found(unquoted, 0, length);
        return end;
    }

    private void countLines(int length, char separator) {
        int filled = 0;
        int separators = 0;
        char last = 0;
        for (int at = 0; at < length; last = unquoted[at++]) {
            char next = unquoted[at];
            lineEnds += next == '\r' || (next == '\n' && last != '\r') ? 1 : 0;
            filled += Lines.isEnd(next) && !Lines.isEnd(last) ? 1 : 0;
            separators += next == separator && separator != ' ' ? 1 : 0;
        }
        filledLineEnds += filled;
        separatorsAmongLines += filled > 0 ? separators : 0;
    }

    private static int passSpaces(char[] source, int start, char separator) {
        int at = start;
        while (source[at] <= ' ' && source[at] != separator && !Lines.isEnd(source[at])) {
            at++;
        }
        return at;
    }

    @SuppressWarnings("ReferenceEquality") // Storing a reference costs more than comparing one.
    private void found(char[] source, int start, int end) {
        if (text != source) {
            text = source;
        }
        from = RowBuilder.skipSpaces(source, start, end);
        to = RowBuilder.trimSpaces(source, from, end);
    }
}
