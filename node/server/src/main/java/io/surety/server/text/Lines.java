package io.surety.server.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Holds a text's current record in whole lines, so a scan that stops at line ends needs no other bound. A last line with
 * no end is given one.
 */
final class Lines {
    private static final int MAX_RECORD_CHARS = 1 << 20;
    private static final int READ_CHARS = 1 << 13;

    /** It is replaced when it grows, but within a record every index stays. */
    char[] text;
    /** Where the current line starts. */
    int start;
    /** Just past the last line end. */
    int whole;
    /** The current line's, from 1. */
    long number = 1;

    private @Nullable Reader in;
    private int end;
    /** The last line ended in a carriage return, and a line feed may be the next thing to be read. */
    private boolean afterReturn;

    Lines(Reader in) {
        this.in = in;
        text = new char[5 * READ_CHARS / 2];
    }

    /** For {@link #load}. */
    Lines() {
        text = new char[0];
    }

    static boolean isEnd(char character) {
        return character == '\n' || character == '\r';
    }

    /** Starts afresh on a short text in UTF-8. */
    void load(byte[] message) {
        String decoded = new String(message, StandardCharsets.UTF_8);
        end = decoded.length();
        text = end < text.length ? text : new char[end + 1];
        decoded.getChars(0, end, text, 0);
        start = decoded.startsWith("\uFEFF") ? 1 : 0;
        number = 1;
        afterReturn = false;
        endLastLine();
    }

    /** Whether there is a current line. */
    boolean hasLine() throws IOException {
        return (start < whole && start < text.length / 2) || readLine();
    }

    /** The current line, without its end. */
    String get() {
        return new String(text, start, endOfLine() - start);
    }

    boolean is(char[] line) {
        int to = start + line.length;
        return to < whole && isEnd(text[to]) && Arrays.equals(text, start, to, line, 0, line.length);
    }

    void skip() {
        pass(endOfLine(), 1);
    }

    /** Moves past so many lines, of which the last ends at this index. */
    void pass(int lineEnd, int count) {
        number += count;
        start = lineEnd + 1;
        if (text[lineEnd] == '\r') {
            afterReturn = start == end;
            start += !afterReturn && text[start] == '\n' ? 1 : 0;
        }
    }

    /** Moves {@link #whole} on, unless the text has ended or the record is too long. */
    boolean extend() throws IOException {
        while (in != null && end - start < MAX_RECORD_CHARS) {
            if (end + READ_CHARS > text.length) {
                text = Arrays.copyOf(text, 2 * text.length);
            }
            int from = end;
            int count = in.read(text, from, Math.min(READ_CHARS, MAX_RECORD_CHARS - (end - start)));
            if (count < 0) {
                in = null;
                int before = whole;
                endLastLine();
                return whole > before;
            }
            end += count;
            start += afterReturn && text[from] == '\n' ? 1 : 0;
            afterReturn = false;
            for (int at = end; at > Math.max(from, start); at--) {
                if (isEnd(text[at - 1])) {
                    whole = at;
                    return true;
                }
            }
        }
        return false;
    }

    /** Also moves what is left to the front, which it can do only between records. */
    private boolean readLine() throws IOException {
        if (in != null) {
            System.arraycopy(text, start, text, 0, end - start);
            end -= start;
            whole = Math.max(0, whole - start);
            start = 0;
        }
        if (start >= whole && !extend() && in != null) {
            throw new SuretyException(
                    ErrorCode.TOO_LARGE, "line " + number + " is longer than " + MAX_RECORD_CHARS + " characters");
        }
        return start < whole;
    }

    private void endLastLine() {
        if (end > start && !isEnd(text[end - 1])) {
            text[end++] = '\n';
        }
        whole = end;
    }

    private int endOfLine() {
        int at = start;
        while (!isEnd(text[at])) {
            at++;
        }
        return at;
    }
}
