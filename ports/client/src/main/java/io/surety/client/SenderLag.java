package io.surety.client;

import java.time.Duration;

/** How far a writer has put its program behind, by making it wait for room. Its {@link Outbox} guards it. */
final class SenderLag {
    /** A program that has been let go still has its own backlog to send, and may have little time to spare for that. */
    static final int NS_TO_MAKE_UP_ONE = 2;

    private static final long MOST_NS = Duration.ofSeconds(10).toNanos();

    private int waitingSends;
    private long lagNs;
    private long updatedNs;

    SenderLag(long nowNs) {
        updatedNs = nowNs;
    }

    void beginWait(long nowNs) {
        update(nowNs);
        waitingSends++;
    }

    void endWait(long nowNs) {
        update(nowNs);
        waitingSends--;
    }

    long ns(long nowNs) {
        update(nowNs);
        return lagNs;
    }

    private void update(long nowNs) {
        long elapsedNs = nowNs - updatedNs;
        updatedNs = nowNs;
        lagNs = Math.clamp(lagNs + (waitingSends > 0 ? elapsedNs : -elapsedNs / NS_TO_MAKE_UP_ONE), 0, MOST_NS);
    }
}
