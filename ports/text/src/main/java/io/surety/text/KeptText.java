package io.surety.text;

import java.util.Arrays;
import java.util.List;

/**
 * A row's text, as a file of refused rows shows it. What would read back from its column as another value is set aside in
 * {@link Chunk#SET_ASIDE}, which also marks the row as one whose columns do not tell all.
 */
final class KeptText {
    private static final int MAX_ASIDE_CHARS = 1 << 16;

    private final String[] texts;
    private final StringBuilder aside = new StringBuilder();
    private boolean partial;

    KeptText(int columns) {
        texts = new String[columns + 1];
        clear();
    }

    void clear() {
        Arrays.fill(texts, "");
        aside.setLength(0);
        partial = false;
    }

    String get(int column) {
        return texts[column];
    }

    void put(int column, String text) {
        texts[column] = text;
    }

    /** Text that is shown only if the columns turn out not to tell all. */
    void mention(String text) {
        if (!text.isEmpty() && aside.length() < MAX_ASIDE_CHARS) {
            aside.append(aside.isEmpty() ? "" : " ").append(text);
        }
    }

    void setAside(String text) {
        mention(text);
        partial = true;
    }

    List<String> toList() {
        texts[texts.length - 1] = !partial ? "" : aside.isEmpty() ? "?" : Decoding.writable(aside.toString());
        return List.of(texts);
    }
}
