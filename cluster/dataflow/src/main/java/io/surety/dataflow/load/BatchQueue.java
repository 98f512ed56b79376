package io.surety.dataflow.load;

import io.surety.mesh.Async;
import io.surety.platform.Clock;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Senders' batches that wait for a partition's leader. Only one at a time is queued on its loop, so they never hold up the
 * saving of those before them. One that has waited too long gives way to a newer one, and is refused unread, which slows its
 * sender. Any loop may call.
 */
public final class BatchQueue {
    /** Longer than a burst takes on a healthy node, and shorter than a sender's patience. */
    private static final long LONGEST_WAIT_MS = 1_000;

    private record Waiting(long sinceMs, Runnable start, CompletableFuture<?> reply) {}

    private final String partition;
    private final Loop loop;
    private final Clock clock;
    private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean turnQueued = new AtomicBoolean();

    public BatchQueue(String partition, Loop loop, Clock clock) {
        this.partition = partition;
        this.loop = loop;
        this.clock = clock;
    }

    /** Runs the step that takes a batch in, on the loop, when its turn comes. */
    public <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> step) {
        Waiting oldest = waiting.peek();
        if (oldest != null && isOverdue(oldest)) {
            return CompletableFuture.failedFuture(refusal());
        }
        CompletableFuture<T> reply = new CompletableFuture<>();
        waiting.add(new Waiting(clock.monotonicMs(), () -> Async.run(step, reply), reply));
        queueTurn();
        return reply;
    }

    /** The monotonic time before which every batch that came has been taken in or refused. */
    public long takenBeforeMs() {
        Waiting oldest = waiting.peek();
        return oldest == null ? clock.monotonicMs() : oldest.sinceMs;
    }

    private void queueTurn() {
        if (!waiting.isEmpty() && turnQueued.compareAndSet(false, true)) {
            loop.execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        // Another loop may have queued this turn for a batch that the last one took.
        if (!waiting.isEmpty()) {
            takeOne();
        }
        turnQueued.set(false);
        queueTurn();
    }

    private void takeOne() {
        // Every turn takes one, or a worker that is slow to come round would save nothing.
        while (isOverdue(waiting.element())
                && waiting.stream().skip(1).findAny().isPresent()) {
            waiting.remove().reply.completeExceptionally(refusal());
        }
        // It stays in the queue meanwhile, to be judged by its own time.
        waiting.element().start.run();
        waiting.remove();
    }

    private boolean isOverdue(Waiting batch) {
        return clock.monotonicMs() - batch.sinceMs > LONGEST_WAIT_MS;
    }

    private SuretyException refusal() {
        return new SuretyException(
                ErrorCode.OVERLOADED, partition + " gets more readings than it can save; send them again");
    }
}
