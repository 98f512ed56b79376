package io.surety.dataflow.load;

import io.surety.platform.Buffers;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * A view of a loop whose steps a {@link Worker} orders. Its own steps keep their order. Those of {@link #forWork} and {@link
 * #upkeep} run on the same thread, but may be overtaken by them, as by a deletion.
 */
public sealed class WorkerLoop implements Loop permits PartLoop {
    /** So that steps too short to be timed still take turns. */
    private static final long LEAST_STEP_NANOS = 5_000;

    private final Worker worker;
    private final Platform platform;
    private final Lanes.Lane lane;

    WorkerLoop(Worker worker, Platform platform, Work own) {
        this.lane = new Lanes.Lane(own);
        this.worker = worker;
        this.platform = platform;
    }

    @Override
    public void execute(Runnable task) {
        worker.submit(lane, () -> charge(task, false));
    }

    /** Like {@link #execute}, but no step of {@link #forWork} or {@link #upkeep} can overtake it, or those before it. */
    public void executeBeforeAll(Runnable task) {
        worker.submitBarrier(lane, () -> charge(task, false));
    }

    @Override
    public Buffers buffers() {
        return worker.loop().buffers();
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        return schedule(this, delayMs, task);
    }

    @Override
    public long sinceLastTaskMs() {
        return worker.sinceLastStepMs();
    }

    /** For steps that only some tasks need. They wait while a higher priority has work. */
    public Loop forWork(Work work) {
        return loopOf(task -> worker.submit(work, Urgency.PROMPT, () -> charge(task, false)));
    }

    /** For what no live result waits for, but which must go on through any overload, such as forcing and copying. */
    public Loop upkeep() {
        return loopOf(task -> worker.submitUpkeep(() -> charge(task, false)));
    }

    /** For readers of old results. They share the time of {@link #upkeep}, but cannot hold it up. */
    public Loop history() {
        return loopOf(task -> worker.submitHistory(() -> charge(task, false)));
    }

    /** Like {@link #forWork} while a condition holds, and else like {@link #upkeep}. Any loop may test the condition. */
    public Loop forWorkWhile(Work work, BooleanSupplier live) {
        Loop ordered = forWork(work);
        Loop upkeep = upkeep();
        // A turn of either kind goes to the oldest task, so that none is overtaken when the condition changes.
        Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
        return loopOf(task -> {
            tasks.add(task);
            (live.getAsBoolean() ? ordered : upkeep)
                    .execute(() -> tasks.remove().run());
        });
    }

    /** How long a step of some work has to wait, as far as calls of this have shown. Safe on any loop. */
    public long lagMs(Work work) {
        return worker.lagMs(work);
    }

    Worker worker() {
        return worker;
    }

    /** Returns how long the task held the worker, which is more than its CPU time where cores are contended. */
    final long charge(Runnable task, boolean heavy) {
        long startMs = platform.clock().monotonicMs();
        long taskNanos = platform.cpu().timeNanos(task, heavy);

        long heldMs = platform.clock().monotonicMs() - startMs;
        worker.busyMs().addAndGet(heldMs);
        return Math.max(LEAST_STEP_NANOS, Math.max(taskNanos, heldMs * 1_000_000));
    }

    private Loop loopOf(Executor queue) {
        return new Loop() {
            @Override
            public void execute(Runnable task) {
                queue.execute(task);
            }

            @Override
            public Timer schedule(long delayMs, Runnable task) {
                return WorkerLoop.this.schedule(queue, delayMs, task);
            }

            @Override
            public Buffers buffers() {
                return WorkerLoop.this.buffers();
            }
        };
    }

    /** A timer can still be cancelled while its task waits for its turn. */
    private Timer schedule(Executor queue, long delayMs, Runnable task) {
        AtomicBoolean cancelled = new AtomicBoolean();
        Timer timer = worker.loop()
                .schedule(
                        delayMs,
                        () -> queue.execute(() -> {
                            if (!cancelled.get()) {
                                task.run();
                            }
                        }));
        return () -> {
            cancelled.set(true);
            timer.cancel();
        };
    }
}
