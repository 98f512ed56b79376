package io.surety.cluster.load;

import io.surety.platform.Buffers;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import java.util.Map;

/** One replica's view of its worker loop, which times every task that it runs there. */
public final class PartLoop implements Loop {
    private final Platform platform;
    private final Worker worker;
    private final Map<Long, Long> nanosByTask;
    private final BackgroundPace pace;
    private long restsUntilMs;

    PartLoop(Platform platform, Worker worker, Map<Long, Long> nanosByTask, BackgroundPace pace) {
        this.platform = platform;
        this.worker = worker;
        this.pace = pace;
        this.restsUntilMs = platform.clock().monotonicMs();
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

    /** How long the next {@link #executeInBackground} must be put off, at the node's pace for such work. */
    public long restMs() {
        return pace.outsideQuiet(Math.clamp(restsUntilMs - platform.clock().monotonicMs(), 0, pace.backlogMs()));
    }

    /** Runs a slice that no result waits for, last of all. Called on this loop. */
    public void executeInBackground(Runnable slice) {
        worker.submit(Integer.MIN_VALUE, Urgency.LOADING, () -> {
            long nextRestMs = pace.restAfterComputing(charge(slice, true) / 1e6);
            restsUntilMs = platform.clock().monotonicMs() + nextRestMs;
        });
    }

    Worker worker() {
        return worker;
    }

    /** Returns how long the task held the worker, which is more than its CPU time where cores are contended. */
    private long charge(Runnable task, boolean heavy) {
        long startMs = platform.clock().monotonicMs();
        long taskNanos = platform.cpu().timeNanos(task, heavy);

        long heldMs = platform.clock().monotonicMs() - startMs;
        worker.busyMs().addAndGet(heldMs);
        return Math.max(taskNanos, heldMs * 1_000_000);
    }
}
