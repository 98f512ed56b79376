package io.surety.consensus.replica;

import io.surety.consensus.model.Message.Pulse;

/**
 * Whether a follower is slower than its leader. A machine that is short of CPU looks well in the quiet part of every
 * second, so one pulse cannot tell. See journal/decisions/slow-machines-and-the-lead.md.
 */
final class Limp {
    /** About ten seconds of beats. */
    private static final int REMEMBERED_PULSES = 10_000 / Ticker.BEAT_MS;

    /** So that one stall of either node counts for little. */
    private static final long MOST_MS = 50;

    private static final int ALLOWED_MS = Leadership.LIMP_MS / 2;

    private int pulses;
    private long latestMs;
    private double meanMs;

    void add(Pulse pulse, long ownSlownessMs, long ownLagMs) {
        latestMs = pulse.slownessMs() - 2 * ownSlownessMs;
        if (pulse.current()) {
            pulses = Math.min(pulses + 1, REMEMBERED_PULSES);
            meanMs += ((double) Math.clamp(latestMs + pulse.lagMs() - ownLagMs, -MOST_MS, MOST_MS) - meanMs) / pulses;
        }
    }

    boolean shows() {
        return latestMs > ALLOWED_MS || meanMs > ALLOWED_MS;
    }
}
