package io.surety.server.text;

import io.surety.protocol.StreamSchema;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/** Gives a time to a table's rows that have none. */
record Stamp(LongSupplier clockMs) {
    /** In place of a row's time, it asks for the stamp. */
    static final String NOW = "now";

    private static final Pattern DATE = Pattern.compile(
            "((19|20)\\d\\d[-/.]\\d\\d?[-/.]\\d\\d?|\\d\\d?[-/.]\\d\\d?[-/.](19|20)\\d\\d)([T ]\\d.*)?");
    private static final Pattern EPOCH = Pattern.compile("[1-9]\\d{9,18}(\\.\\d{1,9})?");
    private static final long NEAR_MS = Duration.ofDays(5 * 365).toMillis();

    long timeMs() {
        return clockMs.getAsLong();
    }

    /** Whether a field that names no column may be the row's time under another name. */
    boolean mayBeTime(CharSequence field, StreamSchema schema) {
        return DATE.matcher(field).matches()
                || (EPOCH.matcher(field).matches()
                        && Math.abs(Double.parseDouble(field.toString()) * ((double) schema.timeUnitNanos() / 1e6)
                                        - (double) timeMs())
                                < (double) NEAR_MS);
    }
}
