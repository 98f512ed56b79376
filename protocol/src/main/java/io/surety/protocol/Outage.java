package io.surety.protocol;

import java.time.Duration;

/**
 * How long a stream waits for the backlog of a second that is short of readings.
 *
 * @param below a second is held if it has under this share of what the fleet owes it
 * @param latenessMs how long after its end a held second closes at the latest
 */
public record Outage(double below, long latenessMs) {
    public static final Duration LONGEST = Duration.ofDays(1);
}
