package io.surety.cli;

import io.surety.api.Gateway;
import io.surety.platform.Cpu;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Keeps work that only makes a node cheaper from slowing its start. See journal/decisions/cold-starts.md. */
final class SpareTime {
    private static final long LOOK_NS = Duration.ofMillis(250).toNanos();
    private static final double MOST_BUSY = 0.6;

    /** A node that is busy for longer needs that work the most. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(15);

    /** But not one whose cores go to handshakes, which that work does not help, and whose devices soon give up. */
    private static final Duration LONGEST_WAIT_IN_A_CROWD = Duration.ofSeconds(60);

    private final Gateway node;
    private final BooleanSupplier crowded;
    private final Cpu cpu;
    private final long startedNs = System.nanoTime();
    private long lookedNs = startedNs;
    private long usedNs;
    private boolean caughtUp;
    private boolean spare;

    SpareTime(Gateway node, BooleanSupplier crowded, Cpu cpu) {
        this.crowded = crowded;
        this.node = node;
        this.cpu = cpu;
        usedNs = cpu.processNanos();
    }

    /** Returns once the node has nothing to catch up on, and had CPU left when it last looked. */
    void await() {
        while (System.nanoTime() - startedNs
                < (crowded.getAsBoolean() ? LONGEST_WAIT_IN_A_CROWD : LONGEST_WAIT).toNanos()) {
            if (System.nanoTime() - lookedNs >= LOOK_NS) {
                spare = wasIdle() && isCaughtUp();
            }
            if (spare) {
                return;
            }
            LockSupport.parkNanos(LOOK_NS);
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
