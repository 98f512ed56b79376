package io.surety.server.request;

import java.time.Duration;

/**
 * How much work a stream may have in hand: as much as the cluster has been finishing in a short time. A longer queue
 * saves no more, and makes senders time out and other streams wait. Not thread-safe.
 */
final class Limit {
    private static final long PERIOD_NS = Duration.ofMillis(200).toNanos();

    /** How long work should take while senders wait. A healthy cluster takes a third of it. */
    private static final long LEAST_TARGET_NS = Duration.ofMillis(200).toNanos();

    /** Also the target while nobody waits, so that a slow node or an election makes nobody wait. */
    private static final long MOST_TARGET_NS = Duration.ofSeconds(1).toNanos();

    private static final int PATIENT_PERIODS = 4;
    private static final double FAR_OVER = 1.4;
    private static final double NEAR = 0.9;
    private static final double TARGET_DECAY = 0.9;
    private static final long CALM_NS = Duration.ofSeconds(2).toNanos();
    private static final int CALM_SHARE = 8;
    private static final int LEAST_SHARE = 64;

    private final long mostBytes;
    private long bytes;
    private long targetNs = LEAST_TARGET_NS;
    private double bytesPerNs;
    private int periodsOverTarget;
    private double meanInHandBytes;
    private double byteNs;
    private long doneNs;
    private long doneBytes;
    private long periodBeganNs;
    private long reachedNs;

    Limit(long mostBytes, long nowNs) {
        this.mostBytes = mostBytes;
        bytes = mostBytes / CALM_SHARE;
        periodBeganNs = nowNs;
        doneNs = nowNs;
        reachedNs = nowNs - CALM_NS;
    }

    long bytes() {
        return bytes;
    }

    /**
     * Notes that some work is done.
     *
     * @param inHandBytes all the work until now, this included
     * @param reached whether the limit had been reached until now
     */
    void done(long workBytes, long inHandBytes, boolean reached, long nowNs) {
        doneBytes += workBytes;
        byteNs += (double) inHandBytes * (nowNs - doneNs);
        doneNs = nowNs;
        reachedNs = reached ? nowNs : reachedNs;
        long periodNs = nowNs - periodBeganNs;
        if (periodNs < PERIOD_NS) {
            return;
        }
        bytesPerNs = (bytesPerNs + (double) doneBytes / periodNs) / 2;
        meanInHandBytes = (meanInHandBytes + byteNs / periodNs) / 2;
        if (reachedNs - periodBeganNs > 0) {
            fitToTarget();
        } else if (nowNs - reachedNs >= CALM_NS) {
            targetNs = LEAST_TARGET_NS;
            bytes = Math.clamp((long) (bytesPerNs * MOST_TARGET_NS), mostBytes / CALM_SHARE, mostBytes);
        }
        doneBytes = 0;
        byteNs = 0;
        periodBeganNs = nowNs;
    }

    /** If a shorter queue does not shorten the delay, the queue is not its cause, and the target must allow for that. */
    private void fitToTarget() {
        double delayNs = meanInHandBytes / bytesPerNs;
        long leastBytes = mostBytes / LEAST_SHARE;
        boolean over = delayNs > (bytes < 2 * leastBytes ? 1 : FAR_OVER) * targetNs;
        periodsOverTarget = over ? periodsOverTarget + 1 : 0;
        if (periodsOverTarget > PATIENT_PERIODS) {
            targetNs = Math.min((long) (2 * delayNs), MOST_TARGET_NS);
        } else if (delayNs > NEAR * targetNs) {
            targetNs = Math.max((long) (TARGET_DECAY * targetNs), LEAST_TARGET_NS);
        }
        bytes = Math.clamp((long) (bytesPerNs * targetNs), leastBytes, mostBytes);
    }
}
