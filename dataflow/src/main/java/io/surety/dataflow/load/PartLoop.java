package io.surety.dataflow.load;

import io.surety.platform.Buffers;
import io.surety.platform.Loop;
import io.surety.platform.Platform;

/** One replica's view of its worker. Its own tasks, such as applying its log, go before those of any {@link Lane}. */
public final class PartLoop implements Loop {
    private final Platform platform;
    private final Worker worker;
    private boolean metering;
    private long cpuNanos;

    PartLoop(Platform platform, Worker worker) {
        this.platform = platform;
        this.worker = worker;
    }

    @Override
    public void execute(Runnable task) {
        worker.execute(() -> meter(task));
    }

    @Override
    public Buffers buffers() {
        return worker.loop().buffers();
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        return worker.loop().schedule(delayMs, () -> charge(task, false));
    }

    /** A new lane on the same thread, which may therefore share this loop's state. Safe on any loop. */
    public Lane lane(Precedence precedence) {
        return new Lane(this, precedence);
    }

    /** The CPU time that it and its lanes have used since the first call. Called on this loop. */
    public long cpuNanos() {
        metering = true;
        return cpuNanos;
    }

    Worker worker() {
        return worker;
    }

    long nowMs() {
        return platform.clock().monotonicMs();
    }

    /** Returns how long the task held the worker. */
    long charge(Runnable task, boolean heavy) {
        return worker.time(() -> meter(task), heavy);
    }

    private void meter(Runnable task) {
        boolean metered = metering;
        long startNanos = metered ? platform.cpu().threadNanos() : 0;
        task.run();
        cpuNanos += metered ? platform.cpu().threadNanos() - startNanos : 0;
    }
}
