package io.surety.protocol;

import java.time.Instant;

/** The details of one batch's `future` rows. Each shows its own row's date or none, since a batch may merge many senders' rows. */
public final class FutureDetails {
    /** Bounds the size of a batch's verdicts. */
    public static final int MOST_DATES = 10_000;

    private final String column;
    private final String why;
    private final String undated;
    private String last = "";
    private long lastTimeMs;
    private int dates;

    /** {@code why} follows a date and "is". */
    public FutureDetails(StreamSchema schema, String why) {
        this.column = schema.columns().get(schema.timeColumn()).name();
        this.why = why;
        this.undated = column + ": the time is " + why;
    }

    public String of(long timeMs) {
        if (dates == 0 || timeMs != lastTimeMs) {
            lastTimeMs = timeMs;
            last = ++dates > MOST_DATES ? undated : column + ": " + Instant.ofEpochMilli(timeMs) + " is " + why;
        }
        return last;
    }
}
