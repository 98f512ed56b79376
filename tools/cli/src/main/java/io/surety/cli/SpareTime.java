package io.surety.cli;

import io.surety.api.Gateway;
import io.surety.platform.Cpu;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Keeps work that only makes a node cheaper from slowing its start. See journal/cold-starts.md. */
final class SpareTime {
    private static final long LOOK_NS = Duration.ofMillis(250).toNanos();
    private static final double MOST_BUSY = 0.6;

    /** A node that is busy for longer needs that work the most. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(15);

    private final Gateway node;
    private final Cpu cpu;
    private final long startedNs = System.nanoTime();
    private long lookedNs = startedNs;
    private long usedNs;
    private boolean caughtUp;

    SpareTime(Gateway node, Cpu cpu) {
        this.node = node;
        this.cpu = cpu;
        usedNs = cpu.processNanos();
    }

    /** Returns once the node has nothing to catch up on, and has had CPU left since the last look. */
    void await() {
        while (System.nanoTime() - startedNs < LONGEST_WAIT.toNanos()) {
            LockSupport.parkNanos(lookedNs + LOOK_NS - System.nanoTime());
            if (wasIdle() && isCaughtUp()) {
                return;
            }
        }
    }

    private boolean wasIdle() {
        long lookedBeforeNs = lookedNs;
        long usedBeforeNs = usedNs;
        lookedNs = System.nanoTime();
        usedNs = cpu.processNanos();
        return usedNs - usedBeforeNs < MOST_BUSY * (double) (lookedNs - lookedBeforeNs) * cpu.cores();
    }

    private boolean isCaughtUp() {
        caughtUp = caughtUp
                || node.status()
                        .thenApply(status -> status.serving() || status.cluster() == null)
                        .completeOnTimeout(false, LOOK_NS, TimeUnit.NANOSECONDS)
                        .exceptionally(_ -> false)
                        .join();
        return caughtUp;
    }
}
