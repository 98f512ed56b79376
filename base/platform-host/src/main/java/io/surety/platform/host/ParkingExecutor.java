package io.surety.platform.host;

import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A thread with tasks and timers but no sockets. Unlike Netty's own, it sleeps on through {@link #lazyExecute}. */
final class ParkingExecutor extends SingleThreadEventExecutor {
    private volatile @Nullable Thread thread;

    ParkingExecutor(ThreadFactory threads) {
        super(null, threads, false);
    }

    @Override
    protected Queue<Runnable> newTaskQueue(int maxPendingTasks) {
        return new ConcurrentLinkedQueue<>();
    }

    @Override
    protected void run() {
        thread = Thread.currentThread();
        while (!confirmShutdown()) {
            for (Runnable due = pollScheduledTask(); due != null; due = pollScheduledTask()) {
                addTask(due);
            }
            Runnable task = pollTask();
            if (task != null) {
                task.run();
            } else {
                long timerNs = nextScheduledTaskNano();
                LockSupport.parkNanos(timerNs < 0 ? Long.MAX_VALUE : timerNs);
            }
        }
    }

    @Override
    protected void wakeup(boolean inEventLoop) {
        if (!inEventLoop) {
            LockSupport.unpark(thread);
        }
    }
}
