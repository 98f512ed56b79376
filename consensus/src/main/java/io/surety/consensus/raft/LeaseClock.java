package io.surety.consensus.raft;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * With its timers gone, MicroRaft reads the clock only to refuse votes soon after it heard from a leader. This one stands
 * still, and jumps past that lease when the replica says so.
 */
final class LeaseClock extends Clock {
    static final int LEASE_SECONDS = 1;

    private long seconds = LEASE_SECONDS;

    void expireLease() {
        seconds += LEASE_SECONDS;
    }

    @Override
    public long millis() {
        return seconds * 1000;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochSecond(seconds);
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        return this;
    }
}
