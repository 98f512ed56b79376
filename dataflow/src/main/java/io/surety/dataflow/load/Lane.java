package io.surety.dataflow.load;

import io.surety.mesh.Async;
import io.surety.platform.Buffers;
import io.surety.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** A loop that shares a worker's thread with others. Its tasks run in order, whenever no lane with more precedence has any. */
public final class Lane implements Loop {
    private static final int MAX_WAITING = 4_096;

    private final PartLoop part;

    // These belong to the worker.
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final Deque<Slice> slices = new ArrayDeque<>();

    Precedence precedence;
    long dueAtMs;
    long usedNanos;
    long ticket;

    private record Slice(Runnable body, boolean heavy, LongConsumer onCost) {}

    Lane(PartLoop part, Precedence precedence) {
        this.part = part;
        this.precedence = precedence;
    }

    /** Also for the tasks that are waiting. Called on the worker's thread. */
    public void setPrecedence(Precedence newer) {
        if (!newer.equals(precedence)) {
            part.worker().reorder(this, newer);
        }
    }

    @Override
    public void execute(Runnable task) {
        part.worker().submit(this, () -> tasks.add(task));
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        AtomicBoolean cancelled = new AtomicBoolean();
        Timer timer = part.worker()
                .loop()
                .schedule(
                        delayMs,
                        () -> execute(() -> {
                            if (!cancelled.get()) {
                                task.run();
                            }
                        }));
        return () -> {
            cancelled.set(true);
            timer.cancel();
        };
    }

    @Override
    public Buffers buffers() {
        return part.buffers();
    }

    /** Answers a request in its turn, unless that comes too late to be of use. Called on the worker's thread. */
    public <T> CompletableFuture<T> answer(long patienceMs, Supplier<CompletableFuture<T>> step) {
        long lastMs = part.nowMs() + patienceMs;
        return tasks.size() >= MAX_WAITING
                ? tooBusy()
                : Async.call(this, () -> part.nowMs() > lastMs ? tooBusy() : step.get());
    }

    private static <T> CompletableFuture<T> tooBusy() {
        return Async.unavailable("this node is busy with more urgent work");
    }

    /** Runs a slice of an operator after the waiting tasks, which may bring it input, and then passes on the nanoseconds that it took. */
    public void executeSlice(Runnable slice, boolean heavy, LongConsumer onCost) {
        part.worker().submit(this, () -> slices.add(new Slice(slice, heavy, onCost)));
    }

    boolean isIdle() {
        return tasks.isEmpty() && slices.isEmpty();
    }

    /** Runs one slice, or a millisecond's worth of other tasks, and returns the nanoseconds that this took. */
    long takeTurn() {
        if (!tasks.isEmpty()) {
            return part.charge(this::runShortTasks, false);
        }
        Slice slice = slices.remove();
        long nanos = part.charge(slice.body, slice.heavy);
        slice.onCost.accept(nanos);
        return nanos;
    }

    private void runShortTasks() {
        long startMs = part.nowMs();
        do {
            tasks.remove().run();
        } while (!tasks.isEmpty() && part.nowMs() == startMs);
    }
}
