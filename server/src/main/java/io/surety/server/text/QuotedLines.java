package io.surety.server.text;

import java.util.Arrays;
import java.util.regex.Pattern;

/** The lines inside one CSV record's quoted fields. They are a user's text, or the rows between two stray quotes. */
final class QuotedLines {
    /** Blank lines hold no row. */
    private static final Pattern LINE_ENDS = Pattern.compile("[\r\n]++");

    private static final Pattern SPACES = Pattern.compile(" ++");

    /** A note may quote a few rows, or have some lines like them by chance. */
    private static final int MANY_ROWS = 20;

    private int lineEnds;
    private int separators;
    private boolean mostlyRows;

    void clear() {
        lineEnds = 0;
        separators = 0;
        mostlyRows = false;
    }

    /** Takes a quoted field that has a line end, at a place among so many fields. */
    void add(String field, char separator, int place, int fields) {
        int[] counts = Arrays.stream(LINE_ENDS.split(field, -1))
                .mapToInt(line -> separatorsIn(line, separator))
                .toArray();
        int last = counts.length - 1;
        lineEnds += last;
        int[] whole = Arrays.copyOfRange(counts, 1, last);
        // Rows would begin with the fields after this one, and end with those before it.
        boolean endsFit = counts[0] >= fields - 1 - place && counts[last] >= place;
        // Any prose has enough spaces.
        if (separator != ' ' && (endsFit || Arrays.stream(whole).anyMatch(count -> count >= fields - 1))) {
            separators += Arrays.stream(counts).sum();
        }
        long likeRows =
                Arrays.stream(whole).filter(count -> count == fields - 1).count();
        mostlyRows |= likeRows >= MANY_ROWS && 2 * likeRows >= last;
    }

    boolean any() {
        return lineEnds > 0;
    }

    boolean areRows(int fields) {
        return mostlyRows || (any() && separators >= lineEnds * (fields - 1));
    }

    private static int separatorsIn(String line, char separator) {
        return (int)
                (separator == ' ' ? SPACES.matcher(line.strip()).results().count() : CsvHeader.count(line, separator));
    }
}
