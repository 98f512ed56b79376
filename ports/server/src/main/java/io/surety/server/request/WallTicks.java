package io.surety.server.request;

/** Ticks that fall at the same moments on every node, so that all nodes' batches reach a leader together. */
public final class WallTicks {
    private WallTicks() {}

    public static long untilNextMs(long periodMs) {
        return periodMs - System.currentTimeMillis() % periodMs;
    }
}
