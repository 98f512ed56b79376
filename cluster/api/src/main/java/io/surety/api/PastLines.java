package io.surety.api;

import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link PastQuery}.
 *
 * @param streamId that of the stream or table that had the name
 * @param untilMs the time before which all its rows lie
 * @param gap null unless a restore or a removal has given up time that matters to it
 * @param lines JSON objects, each of which starts with the time column. They must be closed.
 */
public record PastLines(
        long streamId, long untilMs, @Nullable Gap gap, Subscription lines) {
    /** As {@code untilMs}, while a manual clock has not started. */
    public static final long UNSTARTED = Long.MIN_VALUE;

    /** The time [from, to), in epoch seconds. Several gaps are told as one, from the first to the last. */
    public record Gap(long from, long to) {}
}
