package io.surety.cluster.range;

import io.surety.platform.Clock;
import io.surety.platform.Loop;

/** Adds up the CPU time of one part's tasks on a shared loop, once somebody has asked. Used on that loop. */
final class CpuAccount {
    private final Clock clock;
    private boolean metering;
    private long cpuNs;

    CpuAccount(Clock clock) {
        this.clock = clock;
    }

    long cpuNs() {
        metering = true;
        return cpuNs;
    }

    /** The same loop, with its tasks charged here. Safe on any loop. */
    Loop over(Loop shared) {
        return shared.wrapping(this::run);
    }

    private void run(Runnable task) {
        if (metering) {
            long startedNs = clock.threadCpuNs();
            task.run();
            cpuNs += clock.threadCpuNs() - startedNs;
        } else {
            task.run();
        }
    }
}
