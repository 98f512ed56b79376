package io.surety.text;

/** Shows the start of a user's text in a detail. */
final class Excerpts {
    private static final int QUOTED_CHARS = 40;

    private Excerpts() {}

    /** Details are shown in terminals, which obey control characters. */
    static String quoted(String text) {
        StringBuilder shown = new StringBuilder("'");
        int at = 0;
        while (at < Math.min(text.length(), QUOTED_CHARS)) {
            int code = text.codePointAt(at);
            boolean unprintable = (Character.isISOControl(code) && code != '\t')
                    || (code >= Character.MIN_SURROGATE && code <= Character.MAX_SURROGATE);
            shown.appendCodePoint(unprintable ? '?' : code);
            at += Character.charCount(code);
        }
        return shown.append(at < text.length() ? "...'" : "'").toString();
    }
}
