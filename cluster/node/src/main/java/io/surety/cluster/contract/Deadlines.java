package io.surety.cluster.contract;

import io.surety.query.manifest.Contract;

/**
 * When the root must act for one result to be on time. It waits for the best answer as long as it safely can, leaving
 * each later step a share of the time between the close and the ceiling.
 *
 * @param estimateAtMs from when an answer within the declared quality is sought, without the exact one
 * @param degradeAtMs from when the fallback's rank error will do
 * @param withholdAtMs from when rows may be withheld
 */
record Deadlines(long closeAtMs, long estimateAtMs, long degradeAtMs, long withholdAtMs) {
    /** Input that moved this recently is catching up, and will soon give the exact answer. */
    static final long CATCHING_UP_MS = 100;

    private static final long LONGEST_CATCHING_UP_MS = 5_000;

    /** The margins stop growing at this much slack. Together they leave room for a failover before degrading. */
    private static final long FULL_SLACK_MS = 1_000;

    static Deadlines of(long windowEnd, long latenessMs, Contract contract) {
        boolean beforeClose = contract.ceilingMs() <= latenessMs;
        long dueMs = windowEnd * 1000 + contract.ceilingMs();
        long slackMs = Math.min(FULL_SLACK_MS, contract.ceilingMs() - (beforeClose ? 0 : latenessMs));
        long degradeAtMs = dueMs - slackMs * (beforeClose ? 15 : 35) / 100;
        long estimateAtMs = beforeClose ? dueMs - slackMs * 70 / 100 : degradeAtMs;
        return new Deadlines(windowEnd * 1000 + latenessMs, estimateAtMs, degradeAtMs, dueMs - slackMs / 10);
    }

    /**
     * From when exact input that last moved at some time counts as stalled. If this result was closed and overdue by then, a
     * backlog is being worked off, and the longer that is, the longer a step may take. Estimates and withheld rows cost more than
     * the exact answer, so they would keep a busy cluster from ever catching up. See journal/decisions/the-national-fleet.md.
     */
    long stalledAtMs(long movedAtMs) {
        long backlogMs = movedAtMs - Math.max(closeAtMs, withholdAtMs);
        return movedAtMs + Math.clamp(backlogMs, CATCHING_UP_MS, LONGEST_CATCHING_UP_MS);
    }
}
