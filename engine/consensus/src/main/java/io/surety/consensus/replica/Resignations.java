package io.surety.consensus.replica;

/**
 * Keeps the lead from going round when it is leading that makes a node slow, as under overload. Each change has clients send
 * again all that was waiting, which only adds to the load. One serves all of a node's groups.
 */
public final class Resignations {
    /** An heir that turns slow this soon was made so by the lead, and keeps it for a while. */
    private static final long TRIAL_MS = 10_000;

    private static final long EXCUSED_MS = 120_000;

    /** A node's groups resign at about the same time. */
    private static final long EPISODE_MS = 2_000;

    private static final long FIRST_REST_MS = 15_000;
    private static final long LONGEST_REST_MS = 60_000;

    private long trialEndMs;
    private long excusedSinceMs;
    private long excusedUntilMs;
    private long episodeEndMs;
    private long restMs;
    private long restEndMs = -LONGEST_REST_MS;

    /** The last leader was slow. */
    void inherited(long nowMs) {
        trialEndMs = nowMs + TRIAL_MS;
    }

    void foundSlow(long nowMs) {
        if (nowMs < trialEndMs) {
            excusedSinceMs = isExcused(nowMs) ? excusedSinceMs : trialEndMs - TRIAL_MS;
            excusedUntilMs = nowMs + EXCUSED_MS;
        }
    }

    boolean isExcused(long nowMs) {
        return nowMs < excusedUntilMs;
    }

    /** When it inherited the lead that its slowness is blamed on. */
    long excusedSinceMs() {
        return excusedSinceMs;
    }

    /** A node that loses the lead again soon after it got it back waits longer each time before it takes it. */
    void resigned(long nowMs) {
        if (nowMs >= episodeEndMs) {
            restMs = nowMs - restEndMs < LONGEST_REST_MS ? Math.clamp(2 * restMs, FIRST_REST_MS, LONGEST_REST_MS) : 0;
            restEndMs = nowMs + restMs;
            episodeEndMs = nowMs + EPISODE_MS;
        }
    }

    boolean isResting(long nowMs) {
        return nowMs < restEndMs;
    }
}
