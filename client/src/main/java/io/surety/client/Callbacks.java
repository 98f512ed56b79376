package io.surety.client;

import io.surety.protocol.merge.MergedBatch;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs the callbacks of all a client's writers, one batch at a time, and tells whether they are getting on. Thread-safe. */
final class Callbacks {
    private static final long STUCK_AFTER_NS = Duration.ofSeconds(1).toNanos();

    private final Executor executor;
    private @Nullable Thread thread;
    private @Nullable MergedBatch batch;
    private int answeredSends;
    private long movedAtNs;

    Callbacks(Executor executor) {
        this.executor = executor;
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

    /** Whether one callback has been seen to run for a second. What it waits for, if anything, cannot be known. */
    synchronized boolean areStuck() {
        if (batch == null) {
            return false;
        }
        if (batch.answeredSends() != answeredSends) {
            answeredSends = batch.answeredSends();
            movedAtNs = System.nanoTime();
        }
        return System.nanoTime() - movedAtNs >= STUCK_AFTER_NS;
    }

    private synchronized void turnTo(@Nullable Thread caller, @Nullable MergedBatch next) {
        thread = caller;
        batch = next;
        answeredSends = 0;
        movedAtNs = System.nanoTime();
    }
}
