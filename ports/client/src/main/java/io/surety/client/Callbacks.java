package io.surety.client;

import io.surety.protocol.merge.MergedBatch;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the callbacks of all a client's writers, one batch at a time, and tells whether they are getting on. Thread-safe. */
final class Callbacks {
    private final Executor executor;
    private final LongSupplier clockNs;
    private @Nullable Thread thread;
    private @Nullable MergedBatch batch;
    private int answeredSends;
    private long movedAtNs;

    Callbacks(Executor executor) {
        this(executor, System::nanoTime);
    }

    Callbacks(Executor executor, LongSupplier clockNs) {
        this.executor = executor;
        this.clockNs = clockNs;
    }

    /** @param answer completes the batch's sends */
    void run(MergedBatch answered, Runnable answer) {
        executor.execute(() -> {
            turnTo(Thread.currentThread(), answered);
            try {
                answer.run();
            } finally {
                turnTo(null, null);
            }
        });
    }

    synchronized boolean isCalling() {
        return Thread.currentThread().equals(thread);
    }

    /** For how many whole seconds one callback has been seen to run. What it waits for, if anything, cannot be known. */
    synchronized long stuckSeconds() {
        if (batch == null) {
            return 0;
        }
        if (batch.answeredSends() != answeredSends) {
            answeredSends = batch.answeredSends();
            movedAtNs = clockNs.getAsLong();
        }
        return Duration.ofNanos(clockNs.getAsLong() - movedAtNs).toSeconds();
    }

    private synchronized void turnTo(@Nullable Thread caller, @Nullable MergedBatch next) {
        thread = caller;
        batch = next;
        answeredSends = 0;
        movedAtNs = clockNs.getAsLong();
    }
}
