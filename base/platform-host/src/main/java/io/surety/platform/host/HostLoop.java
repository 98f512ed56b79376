package io.surety.platform.host;

import io.netty.util.concurrent.ScheduledFuture;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import io.surety.platform.Buffers;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A loop on a thread of its own. Waking a thread costs as much as dozens of small tasks, so a loop that gives others work
 * wakes them only once it has done what is in its own queue, or has kept them waiting for a moment.
 */
final class HostLoop implements Loop {
    private static final ThreadLocal<HostLoop> CURRENT = new ThreadLocal<>();
    private static final long MOST_UNWOKEN_NS = 200_000;
    private static final long MS_NS = 1_000_000;

    private final SingleThreadEventExecutor executor;
    private final Consumer<Throwable> halt;
    private final Buffers buffers = new Buffers();
    private final List<HostLoop> unwoken = new ArrayList<>();
    private long busySinceNs;

    HostLoop(SingleThreadEventExecutor executor, Consumer<Throwable> halt) {
        this.executor = executor;
        this.halt = halt;
    }

    @Override
    public void execute(Runnable task) {
        executor.lazyExecute(() -> runNow(task));
        HostLoop caller = CURRENT.get();
        if (caller == null) {
            wake();
        } else if (caller != this) {
            caller.wakeLater(this);
        }
    }

    @Override
    public Buffers buffers() {
        return buffers;
    }

    /** Timers that are due in the same millisecond of the {@link HostClock} share one wake-up, at its start. */
    @Override
    public Timer schedule(long delayMs, Runnable task) {
        long delayNs = TimeUnit.MILLISECONDS.toNanos(delayMs) - Math.floorMod(System.nanoTime(), MS_NS);
        ScheduledFuture<?> timer = executor.schedule(() -> runNow(task), delayNs, TimeUnit.NANOSECONDS);
        return () -> timer.cancel(false);
    }

    /** For code that is already on this loop's thread. Netty would log a task's exception and carry on. */
    void runNow(Runnable task) {
        CURRENT.set(this);
        if (unwoken.isEmpty()) {
            busySinceNs = System.nanoTime();
        }
        try {
            task.run();
        } catch (Throwable failure) {
            halt.accept(failure);
        }
        if (!unwoken.isEmpty() && System.nanoTime() - busySinceNs > MOST_UNWOKEN_NS) {
            wakeOthers();
        }
    }

    void stop() {
        executor.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void wakeLater(HostLoop other) {
        if (unwoken.isEmpty()) {
            executor.execute(this::wakeOthers);
        }
        if (!unwoken.contains(other)) {
            unwoken.add(other);
        }
    }

    private void wakeOthers() {
        unwoken.forEach(HostLoop::wake);
        unwoken.clear();
    }

    private void wake() {
        executor.execute(() -> {});
    }
}
