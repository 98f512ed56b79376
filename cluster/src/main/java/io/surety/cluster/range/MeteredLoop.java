package io.surety.cluster.range;

import io.surety.platform.Buffers;
import io.surety.platform.Clock;
import io.surety.platform.Loop;

/** One part's view of a shared loop, which adds up the CPU time of that part's tasks once somebody has asked. */
final class MeteredLoop implements Loop {
    private final Loop shared;
    private final Clock clock;
    private boolean metering;
    private long cpuNs;

    MeteredLoop(Loop shared, Clock clock) {
        this.shared = shared;
        this.clock = clock;
    }

    /** Called on this loop. */
    long cpuNs() {
        metering = true;
        return cpuNs;
    }

    @Override
    public void execute(Runnable task) {
        shared.execute(() -> run(task));
    }

    @Override
    public Buffers buffers() {
        return shared.buffers();
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        return shared.schedule(delayMs, () -> run(task));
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
