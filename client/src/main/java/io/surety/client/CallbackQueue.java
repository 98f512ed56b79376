package io.surety.client;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A writer's answered batches, on their way to the program's callbacks. Holds senders back while they take too much heap. */
final class CallbackQueue {
    // A callback that needs a sender's lock blocks within microseconds, and that sender should lose no more.
    private static final long SPIN_NS = 50_000;
    private static final long PAUSE_NS = 200_000;

    private final Executor callbacks;
    private final long maxBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private volatile @Nullable Thread runner;

    /** @param callbacks has one thread */
    CallbackQueue(Executor callbacks, long maxBytes) {
        this.callbacks = callbacks;
        this.maxBytes = maxBytes;
    }

    void add(long bytes, Runnable answer) {
        heldBytes.addAndGet(bytes);
        callbacks.execute(() -> {
            runner = Thread.currentThread();
            try {
                answer.run();
            } finally {
                heldBytes.addAndGet(-bytes);
            }
        });
    }

    /** Polls, since nothing tells when a callback begins to wait. */
    void awaitRoom() {
        if (holdsBack()) {
            long startedNs = System.nanoTime();
            while (holdsBack() && !Thread.currentThread().isInterrupted()) {
                if (System.nanoTime() - startedNs < SPIN_NS) {
                    Thread.onSpinWait();
                } else {
                    LockSupport.parkNanos(PAUSE_NS);
                }
            }
        }
    }

    /** A callback that waits may be waiting for the sender, as for a lock that it holds, and so holds nobody back. */
    private boolean holdsBack() {
        Thread thread = runner;
        return heldBytes.get() > maxBytes
                && thread != null
                && !thread.equals(Thread.currentThread())
                && thread.getState() == Thread.State.RUNNABLE;
    }
}
