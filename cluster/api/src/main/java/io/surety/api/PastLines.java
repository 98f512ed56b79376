package io.surety.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link PastQuery}.
 *
 * @param streamId that of the stream or table that had the name
 * @param untilMs the time before which all its rows lie
 * @param gap null unless a restore or a removal has given up time that matters to it
 * @param doubts the other reasons why it may lack something
 * @param lines JSON objects, each of which starts with the time column. They must be closed.
 */
public record PastLines(
        long streamId, long untilMs, @Nullable Gap gap, List<Doubt> doubts, Subscription lines) {
    /** As {@code untilMs}, while a manual clock has not started. */
    public static final long UNSTARTED = Long.MIN_VALUE;

    /** The time [from, to), in epoch seconds. Several gaps are told as one, from the first to the last. */
    public record Gap(long from, long to) {}

    /** As in a result's label. */
    public record Doubt(String cause, String source, long from, long to) {}
}
