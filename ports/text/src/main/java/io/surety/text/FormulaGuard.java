package io.surety.text;

import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.util.regex.Pattern;

/**
 * Keeps a text in CSV from becoming a spreadsheet's formula, by an apostrophe in front. One that has apostrophes there
 * already gets another, so that the guard can be taken off again.
 */
public final class FormulaGuard {
    /** How a text starts that is given one. Java and DuckDB read these patterns alike. */
    public static final String NEEDS_GUARD = "^'*[-=+@]";

    /** A spreadsheet may split a field that has no quotes at these too. */
    public static final String NEEDS_QUOTES = "[;\\t]\\s*[-=+@]";

    private static final Pattern GUARDED = Pattern.compile(NEEDS_GUARD);
    private static final Pattern QUOTED = Pattern.compile(NEEDS_QUOTES);

    public static final QuoteStrategy QUOTES = new QuoteStrategy() {
        @Override
        public boolean quoteValue(int line, int field, String value) {
            return QUOTED.matcher(value).find();
        }
    };

    private FormulaGuard() {}

    public static String put(String text) {
        return GUARDED.matcher(text).lookingAt() ? "'" + text : text;
    }

    /** Where a field starts without its guard. */
    static int skip(char[] text, int from, int to) {
        boolean guarded = from < to
                && text[from] == '\''
                && GUARDED.matcher(new String(text, from, to - from)).lookingAt();
        return guarded ? from + 1 : from;
    }
}
