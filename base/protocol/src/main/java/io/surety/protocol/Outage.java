package io.surety.protocol;

import java.time.Duration;
import java.util.Objects;

/**
 * How long a stream waits for the backlog of a second that is short of readings.
 *
 * @param below a second is held if it has under this share of what the fleet owes it
 * @param latenessMs how long after its end a held second closes at the latest
 */
public record Outage(double below, long latenessMs, Keys keys) {
    public static final Duration LONGEST = Duration.ofDays(1);

    /** The values of the first key column for which a held second stays open. */
    public enum Keys {
        ALL,
        /**
         * Those that may still owe it, and new ones, so that the others' rows can be given meanwhile. It is not the default, since it
         * refuses the others' stragglers. Choose it if a task's fallback may withhold rows. See journal/answers-in-an-outage.md.
         */
        SILENT
    }

    /** Earlier releases stored no keys. */
    public Outage {
        keys = Objects.requireNonNullElse(keys, Keys.ALL);
    }

    public Outage(double below, long latenessMs) {
        this(below, latenessMs, Keys.ALL);
    }
}
