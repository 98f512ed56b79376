package io.surety.platform.host;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ScheduledFuture;
import io.surety.platform.Buffers;
import io.surety.platform.Loop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A loop on a thread of its own. Netty would log a task's exception and carry on, so each task is guarded. */
final class HostLoop implements Loop {
    private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

    private final EventExecutor executor;
    private final Consumer<Throwable> halt;

    HostLoop(EventExecutor executor, Consumer<Throwable> halt) {
        this.executor = executor;
        this.halt = halt;
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(() -> runNow(task));
    }

    @Override
    public Buffers buffers() {
        return BUFFERS.get();
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        ScheduledFuture<?> timer = executor.schedule(() -> runNow(task), delayMs, TimeUnit.MILLISECONDS);
        return () -> timer.cancel(false);
    }

    /** For code that is already on this loop's thread. */
    void runNow(Runnable task) {
        try {
            task.run();
        } catch (Throwable failure) {
            halt.accept(failure);
        }
    }

    void stop() {
        executor.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
