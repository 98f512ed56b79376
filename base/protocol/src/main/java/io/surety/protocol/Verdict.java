package io.surety.protocol;

import java.util.Locale;

/** What became of a reading. */
public enum Verdict {
    SAVED,
    DUPLICATE,
    CONFLICT,
    LATE,
    FUTURE,
    OVER_RATE,
    INVALID;

    public boolean refused() {
        return this != SAVED && this != DUPLICATE;
    }

    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
