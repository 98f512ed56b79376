package io.surety.protocol;

/** The spaces that are no part of a value. Every way in drops the same ones, or one key would become two. */
public final class Spaces {
    private Spaces() {}

    public static boolean isSpace(char character) {
        return character <= ' ' || character == 0xA0;
    }

    public static boolean surround(String text) {
        return !text.isEmpty() && (isSpace(text.charAt(0)) || isSpace(text.charAt(text.length() - 1)));
    }

    /** Where text[from, to) starts without its leading spaces. */
    public static int skipSpaces(char[] text, int from, int to) {
        int at = from;
        while (at < to && isSpace(text[at])) {
            at++;
        }
        return at;
    }

    /** Where text[from, to) ends without its trailing spaces. */
    public static int trimSpaces(char[] text, int from, int to) {
        int at = to;
        while (at > from && isSpace(text[at - 1])) {
            at--;
        }
        return at;
    }

    public static String strip(String text) {
        if (!surround(text)) {
            return text;
        }
        char[] chars = text.toCharArray();
        int from = skipSpaces(chars, 0, chars.length);
        return text.substring(from, trimSpaces(chars, from, chars.length));
    }
}
