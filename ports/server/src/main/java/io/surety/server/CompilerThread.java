package io.surety.server;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs compilations one at a time, and interrupts one that takes too long, at which the compiler refuses its query. Only
 * the CPU's time counts, so that a starved node does not blame a sound query.
 */
final class CompilerThread implements Executor, AutoCloseable {
    static final int MAX_WAITING = 64;

    private static final long LOOK_MS = 100;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final ExecutorService worker;
    private final ScheduledExecutorService timer;
    private final Duration allowed;

    CompilerThread(String name, ScheduledExecutorService timer, Duration allowed) {
        this.timer = timer;
        this.allowed = allowed;
        this.worker = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_WAITING),
                new DefaultThreadFactory(name, true),
                (_, _) -> {
                    throw new SuretyException(
                            ErrorCode.OVERLOADED, MAX_WAITING + " other requests are waiting to be compiled");
                });
    }

    @Override
    public void execute(Runnable compilation) {
        worker.execute(() -> {
            try (Deadline _ = new Deadline()) {
                compilation.run();
            }
        });
    }

    @Override
    public void close() {
        worker.shutdownNow();
    }

    /** Once it is closed it interrupts nothing, and the pool clears the flag before the next compilation. */
    private final class Deadline implements AutoCloseable {
        private final Thread thread = Thread.currentThread();
        private final long endNs = threads.getCurrentThreadCpuTime() + allowed.toNanos();
        private final Future<?> looking =
                timer.scheduleWithFixedDelay(this::look, LOOK_MS, LOOK_MS, TimeUnit.MILLISECONDS);
        private boolean closed;

        private synchronized void look() {
            if (!closed && threads.getThreadCpuTime(thread.threadId()) > endNs) {
                thread.interrupt();
            }
        }

        @Override
        public synchronized void close() {
            closed = true;
            looking.cancel(false);
        }
    }
}
