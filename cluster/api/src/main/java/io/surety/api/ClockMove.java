package io.surety.api;

import org.jspecify.annotations.Nullable;

/**
 * One call of a manual clock. Its parts take effect together, and any may be missing.
 *
 * @param seal the slides up to this one close, whatever the lateness; a clock that is before its end moves there
 * @param seenMs what the clock showed when the call's ticket was taken, if that is known
 */
public record ClockMove(
        @Nullable Long nowMs,
        @Nullable Long seal,
        @Nullable Progress load,
        @Nullable Long seenMs) {
    public ClockMove(@Nullable Long nowMs, @Nullable Long seal, @Nullable Progress load) {
        this(nowMs, seal, load, null);
    }

    /** How far the load that makes the call has come, by its own measure. A position of 0 is not recorded. */
    public record Progress(long id, long position) {}

    public static ClockMove to(long nowMs) {
        return new ClockMove(nowMs, null, null);
    }
}
