package io.surety.consensus.replica;

import io.surety.platform.TypicalDelay;

/** How long the commits of all the groups that a node leads have lately taken. A link can be slow for entries, yet quick for pings. */
public final class CommitTimes {
    private static final int MEMORY_MS = 3_000;

    private TypicalDelay typical = new TypicalDelay();
    private long lastAtMs = Long.MIN_VALUE / 2;

    void add(long tookMs, long nowMs) {
        if (nowMs - lastAtMs > MEMORY_MS) {
            typical = new TypicalDelay();
        }
        typical.add(tookMs);
        lastAtMs = nowMs;
    }

    /** 0 only if the node has not committed anything of late. */
    long typicalMs(long nowMs) {
        return nowMs - lastAtMs > MEMORY_MS ? 0 : Math.max(1, typical.ms());
    }
}
