package io.surety.ingest;

import org.jspecify.annotations.Nullable;

/**
 * The slides that a partition keeps open for their backlog.
 *
 * @param readings those of the first, so far
 * @param owing how many keys it waits for. With none, it waits for readings of no keys in particular.
 * @param silent how many values of the first key column it waits for
 * @param untilMs when the first closes whatever it has
 * @param sender one that has declared no progress past the first, if there is any
 */
public record Hold(
        long first,
        long last,
        long readings,
        long usual,
        long owing,
        long silent,
        long untilMs,
        @Nullable String sender,
        Outlook outlook) {

    /** What is to become of the first slide. */
    public enum Outlook {
        /** It is known to lack readings, which may yet come. */
        LACKING,
        /** It closes once senders have had their {@code lateness}. */
        SETTLING,
        /** It lies in a stop, and nothing has filled it or is awaited. It closes once the stop's doubt is final. */
        UNFILLED
    }
}
