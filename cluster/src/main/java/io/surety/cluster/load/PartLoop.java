package io.surety.cluster.load;

import io.surety.platform.Buffers;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;

/** One replica's view of its worker loop, which charges it for every task that it runs there. */
public final class PartLoop implements Loop {
    private final Platform platform;
    private final Worker worker;
    private final Map<Long, Long> nanosByTask;
    private final DoubleSupplier nodeBusy;
    private final AtomicLong nanos = new AtomicLong();

    PartLoop(Platform platform, Worker worker, Map<Long, Long> nanosByTask, DoubleSupplier nodeBusy) {
        this.platform = platform;
        this.worker = worker;
        this.nodeBusy = nodeBusy;
        this.nanosByTask = nanosByTask;
    }

    @Override
    public void execute(Runnable task) {
        worker.loop().execute(() -> charge(task, false));
    }

    @Override
    public Buffers buffers() {
        return worker.loop().buffers();
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        return worker.loop().schedule(delayMs, () -> charge(task, false));
    }

    /**
     * Runs a slice of a task's operators, after the loop's other work and the slices of higher priority. Called on this
     * loop.
     */
    public void executeSlice(long taskId, int priority, Urgency urgency, Runnable slice) {
        worker.submit(priority, urgency, () -> {
            long sliceNanos = charge(slice, true);
            nanosByTask.merge(taskId, sliceNanos, Long::sum);
        });
    }

    /** How busy the whole node was at the last survey, from 0 to 1. */
    public double nodeBusy() {
        return nodeBusy.getAsDouble();
    }

    Worker worker() {
        return worker;
    }

    long takeNanos() {
        return nanos.getAndSet(0);
    }

    /** Returns how long the task held the worker, which is more than its CPU time where cores are contended. */
    private long charge(Runnable task, boolean heavy) {
        long startMs = platform.clock().monotonicMs();
        long taskNanos = platform.cpu().timeNanos(task, heavy);
        nanos.addAndGet(taskNanos);
        long heldMs = platform.clock().monotonicMs() - startMs;
        worker.busyMs().addAndGet(heldMs);
        return Math.max(taskNanos, heldMs * 1_000_000);
    }
}
