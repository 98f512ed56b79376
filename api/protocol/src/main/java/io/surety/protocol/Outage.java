package io.surety.protocol;

import java.time.Duration;

/**
 * How long a stream waits for the backlog of a second that is short of readings.
 *
 * @param below the share of the usual count under which a second is held
 * @param latenessMs how long after its end a held second closes at the latest
 */
public record Outage(double below, long latenessMs) {
    public static final Duration LONGEST = Duration.ofDays(1);
}
