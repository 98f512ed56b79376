package io.surety.api;

import java.util.Locale;

/** How a result stood to its contract. Each result has one outcome: the last of these that is true of it. */
public enum Outcome {
    KEPT,
    DEGRADED,
    DELAYED,
    FAILED;

    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
