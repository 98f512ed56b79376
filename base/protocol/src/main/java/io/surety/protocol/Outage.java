package io.surety.protocol;

import java.time.Duration;
import java.util.Objects;

/**
 * How long a stream waits for the backlog of a second that is short of readings.
 *
 * @param below a second is held if it has under this share of what the fleet owes it
 * @param latenessMs how long after its end a held second closes at the latest
 */
public record Outage(double below, long latenessMs, Keys keys, Senders senders) {
    public static final Duration LONGEST = Duration.ofDays(1);

    /** The values of the first key column for which a held second stays open. */
    public enum Keys {
        ALL,
        /**
         * Those that may still owe it, and new ones, so that the others' rows can be given meanwhile. It is not the default, since it
         * refuses the others' stragglers. Choose it if a task's fallback may withhold rows. See journal/decisions/answers-in-an-outage.md.
         */
        SILENT
    }

    /** Whose readings a second may be short of. */
    public enum Senders {
        ANY,
        /**
         * Only those of enrolled senders, while there are any, so that nothing is guessed. It is not the default, since the backlog
         * of any other sender is then refused. Choose it if all senders declare their progress. See journal/decisions/declared-progress.md.
         */
        DECLARED
    }

    /** Earlier releases stored no keys, and no senders. */
    public Outage {
        keys = Objects.requireNonNullElse(keys, Keys.ALL);
        senders = Objects.requireNonNullElse(senders, Senders.ANY);
    }

    public Outage(double below, long latenessMs, Keys keys) {
        this(below, latenessMs, keys, Senders.ANY);
    }

    public Outage(double below, long latenessMs) {
        this(below, latenessMs, Keys.ALL);
    }
}
