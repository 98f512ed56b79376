package io.surety.ingest;

import org.jspecify.annotations.Nullable;

/**
 * What a partition's leader knows of a stream's enrolled senders. It may be out of date, which only makes them seem further behind.
 *
 * @param decides whether it alone says which seconds are short: the stream has {@code senders: declared}, and someone is enrolled
 * @param slowest null if nobody is enrolled
 * @param dropped of the senders that were dropped for their silence, the one for which the most is still held
 */
public record SenderProgress(
        boolean decides,
        @Nullable Slowest slowest,
        @Nullable Dropped dropped) {
    public static final SenderProgress NONE = new SenderProgress(false, null, null);

    /**
     * All enrolled senders have passed the slides up to {@code through}, and this one is not known to have passed the next.
     *
     * @param heard false if it may have, and only word of that is missing, as after a change of controller
     */
    public record Slowest(String sender, long through, boolean heard) {}

    /** The slides up to {@code heldThrough} wait for their deadlines. */
    public record Dropped(String sender, long heldThrough) {}

    /** A sender that may have more readings for a slide, or null. */
    public @Nullable String behind(long slide) {
        if (dropped != null && slide <= dropped.heldThrough) {
            return dropped.sender;
        }
        return slowest != null && slide > slowest.through ? slowest.sender : null;
    }

    /** Whether one is behind by its own last word. */
    public boolean isSurelyBehind(long slide) {
        return slowest != null && slowest.heard && slide > slowest.through;
    }
}
