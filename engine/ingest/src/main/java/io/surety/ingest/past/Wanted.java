package io.surety.ingest.past;

import io.surety.protocol.StreamSchema;
import java.util.List;

/**
 * What is read of one partition: the rows with {@code fromMs <= time < untilMs}, or a table as it stood just before {@code untilMs}.
 *
 * @param key text for the leading key columns
 * @param columns how many the reader knows of. Those that were appended since are left out.
 */
public record Wanted(long fromMs, long untilMs, boolean standing, int columns, List<String> key) {
    /** The slide before the first that it reads. */
    public long after() {
        return StreamSchema.slideOf(standing ? untilMs - 1 : fromMs) - 1;
    }

    public long through() {
        return StreamSchema.slideOf(untilMs - 1);
    }

    /** The part of it in the slides (after, through]. */
    public Wanted within(long after, long through) {
        return new Wanted(
                after > after() ? after * 1000 : fromMs,
                through < through() ? through * 1000 : untilMs,
                standing,
                columns,
                key);
    }

    boolean hasTime(long timeMs) {
        return timeMs < untilMs && (standing || timeMs >= fromMs);
    }
}
