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

    public static String strip(String text) {
        int from = 0;
        int to = text.length();
        while (from < to && isSpace(text.charAt(from))) {
            from++;
        }
        while (to > from && isSpace(text.charAt(to - 1))) {
            to--;
        }
        return text.substring(from, to);
    }
}
