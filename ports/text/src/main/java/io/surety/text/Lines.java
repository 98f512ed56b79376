package io.surety.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Passes text to a parser, and keeps its current record, so that reading can go back to any line of that. */
final class Lines extends Reader {
    static final int MAX_RECORD_CHARS = 1 << 20;
    static final String ENDS_DROPPED = "if curl -d has dropped the line ends, use --data-binary";

    private static final int FIRST_CAPACITY = 1 << 13;
    private static final int MOST_PASSED_CHARS = 1 << 12;

    /** A record is not waited for any longer. It may be one long line, or a quote that never closes. */
    static final class RunOnException extends IOException {}

    /** Reads a line straight from the buffer. */
    interface Taker {
        int DECLINED = -1;
        int NEEDS_MORE = -2;

        /**
         * Returns where the next line starts, or one of the constants if it has done nothing.
         *
         * @param isLast whether no more text follows {@code end}
         */
        int take(char[] text, int start, int end, boolean isLast, long line);
    }

    private final @Nullable Reader in;
    private char[] text;
    private int end;
    /** Where the parser reads next. */
    private int next;

    private long firstLine = 1;
    /** Where {@link #firstLine} starts, or the line feed just before that if {@link #afterReturn}. */
    private int start;

    private boolean afterReturn;
    private long keptLine = 1;
    private Predicate<String> hopeless = _ -> false;

    Lines(Reader in) {
        this.in = in;
        text = new char[FIRST_CAPACITY];
    }

    Lines(String whole) {
        in = null;
        text = whole.toCharArray();
        end = text.length;
    }

    /** Names the unfinished records for which the parser is not kept waiting when no more text is ready. */
    void giveUpOn(Predicate<String> hopeless) {
        this.hopeless = hopeless;
    }

    /** Lets go of the lines before this one. */
    void keepFrom(long line) {
        keptLine = line;
    }

    /** A line that has been kept or is yet to come, without its ending; null past the last. Lines count from 1. */
    @Nullable
    String get(long line) throws IOException {
        keptLine = line;
        try {
            while (!reachKeptLine()) {
                if (!fill()) {
                    return null;
                }
            }
            int length = 0;
            while ((start + length < end || fill()) && text[start + length] != '\n' && text[start + length] != '\r') {
                length++;
            }
            return new String(text, start, length);
        } catch (RunOnException e) {
            throw new SuretyException(
                    ErrorCode.TOO_LARGE, "line " + firstLine + " is longer than " + MAX_RECORD_CHARS + " characters");
        }
    }

    /** Passes up to so many lines from this one on, until one is declined or the text ends. Returns the next line. */
    long pass(long first, int most, Taker taker) throws IOException {
        keptLine = first;
        for (boolean isLast = false; keptLine - first < most; ) {
            int after = reachKeptLine() ? taker.take(text, start, end, isLast, keptLine) : Taker.NEEDS_MORE;
            if (after >= 0) {
                start = after;
                firstLine = ++keptLine;
                afterReturn = false;
            } else if (after == Taker.DECLINED || isLast || end - start >= MOST_PASSED_CHARS) {
                break;
            } else {
                isLast = !fill();
            }
        }
        return keptLine;
    }

    /** Whether the text is one line with no ending. Call it first. */
    boolean hasNoLineEnd() throws IOException {
        String first = get(1);
        return first != null && start + first.length() == end;
    }

    /** So many lines that the parser has read, from the start of its record. They all stay kept. */
    String record(long line, int count) throws IOException {
        var _ = get(line);
        int at = start;
        for (int left = count; at < next; at++) {
            if (endsLine(text, start, at) && --left == 0) {
                break;
            }
        }
        return new String(text, start, at - start);
    }

    /** Whether a line ends at a character of a text that starts at {@code from}. */
    static boolean endsLine(char[] text, int from, int at) {
        return text[at] == '\r' || (text[at] == '\n' && (at == from || text[at - 1] != '\r'));
    }

    /** Has the next read start with this line. */
    void rewindTo(long line) throws IOException {
        next = get(line) == null ? end : start;
    }

    /** How much has been read since the start of a kept line. */
    int charsReadFrom(long line) throws IOException {
        return get(line) == null ? 0 : next - start;
    }

    /** Reads what is left, if it is all in memory. */
    @Nullable
    String rest() {
        if (in != null) {
            return null;
        }
        String rest = new String(text, next, end - next);
        next = end;
        return rest;
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
        if (next == end) {
            jumpToKeptLine();
            if (in != null && reachKeptLine() && !in.ready() && hopeless.test(new String(text, start, end - start))) {
                throw new RunOnException();
            } else if (!fill()) {
                return -1;
            }
        }
        int count = Math.min(length, end - next);
        System.arraycopy(text, next, into, offset, count);
        next += count;
        return count;
    }

    @Override
    public void close() {}

    /**
     * Spares counting the lines. A parser that has used up a text with no quote in it has begun a record after each line
     * feed, so the kept line follows the last one.
     */
    private void jumpToKeptLine() {
        int at = end;
        while (at > start && text[at - 1] != '\n' && text[at - 1] != '\r') {
            at--;
        }
        // A string is searched many characters at a time.
        if (in != null && at > start && text[at - 1] == '\n' && new String(text, start, at - start).indexOf('"') < 0) {
            start = at;
            firstLine = keptLine;
            afterReturn = false;
        }
    }

    /** Moves the start on, and returns whether the kept line's first character is there. */
    private boolean reachKeptLine() {
        int at = start;
        long line = firstLine;
        boolean returned = afterReturn;
        for (; at < end && (line < keptLine || (returned && text[at] == '\n')); at++) {
            line += text[at] == '\r' || (text[at] == '\n' && !returned) ? 1 : 0;
            returned = text[at] == '\r';
        }
        start = at;
        firstLine = line;
        afterReturn = returned;
        return at < end;
    }

    private boolean fill() throws IOException {
        if (in == null) {
            return false;
        }
        reachKeptLine();
        if (start > 0) {
            System.arraycopy(text, start, text, 0, end - start);
            end -= start;
            next = Math.max(0, next - start);
            start = 0;
        }
        if (end >= MAX_RECORD_CHARS) {
            throw new RunOnException();
        } else if (end == text.length) {
            text = Arrays.copyOf(text, 2 * end);
        }
        int count = in.read(text, end, text.length - end);
        end += Math.max(0, count);
        return count > 0;
    }
}
