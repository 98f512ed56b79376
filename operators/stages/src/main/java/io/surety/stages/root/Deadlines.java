package io.surety.stages.root;

import io.surety.platform.Timings;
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

    static Deadlines of(long windowEnd, long latenessMs, Contract contract) {
        boolean beforeClose = contract.ceilingMs() <= latenessMs;
        long dueMs = windowEnd * 1000 + contract.ceilingMs();
        long slackMs = Math.min(Timings.FULL_SLACK_MS, contract.ceilingMs() - (beforeClose ? 0 : latenessMs));
        long degradeAtMs = dueMs - slackMs * (beforeClose ? 15 : 35) / 100;
        long estimateAtMs = beforeClose ? dueMs - slackMs * 70 / 100 : degradeAtMs;
        return new Deadlines(windowEnd * 1000 + latenessMs, estimateAtMs, degradeAtMs, dueMs - slackMs / 10);
    }
}
