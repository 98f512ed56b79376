package io.surety.dataflow.host;

import io.surety.dataflow.feed.Feed;

/**
 * Judges the replica that rows are copied from, by the reads that brought none. Taking over from it costs CPU that is
 * already short, so a source that is merely slow, or whose task is starved, must not pass for one that has failed.
 */
final class SourceWatch {
    private static final long PAUSE_MS = 3_000;
    /** Just short of the time after which any call is given up. */
    private static final long STUCK_MS = 9_000;

    private static final long NEVER = Long.MAX_VALUE;

    enum Verdict {
        /** It waited for rows, and then said that it had none. */
        WORKING,
        FAILED,
        UNKNOWN
    }

    private long unableSinceMs = NEVER;

    void sentRows() {
        unableSinceMs = NEVER;
    }

    /** @param able whether it can be reached, and has loaded its state */
    Verdict sentNone(long askedAtMs, long nowMs, boolean able) {
        unableSinceMs = able ? NEVER : Math.min(unableSinceMs, nowMs);
        if (nowMs - askedAtMs >= STUCK_MS || unableSinceMs < nowMs - PAUSE_MS) {
            return Verdict.FAILED;
        }
        return able && nowMs - askedAtMs >= Feed.WAIT_MS ? Verdict.WORKING : Verdict.UNKNOWN;
    }
}
