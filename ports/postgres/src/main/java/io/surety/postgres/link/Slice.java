package io.surety.postgres.link;

import java.util.List;

/** The results between two inclusive window_ends, or the readings of those seconds, and of their rows those whose keys start alike. */
public record Slice(long from, long until, List<String> key) {
    /** As {@code from}: the oldest result that is retained. */
    public static final long OLDEST = Long.MIN_VALUE;
}
