package io.surety.control.catalog;

import java.math.BigDecimal;

/** Times as users see them. */
public final class Seconds {
    private Seconds() {}

    /** Milliseconds as seconds, with a fraction only where there is one. */
    public static BigDecimal of(long ms) {
        return ms % 1000 == 0 ? BigDecimal.valueOf(ms / 1000) : BigDecimal.valueOf(ms, 3);
    }
}
