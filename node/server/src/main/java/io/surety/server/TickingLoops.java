package io.surety.server;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * Loops that look at their sockets once a tick when messages keep coming, since waking a thread costs more than serving
 * a message. A quiet loop answers at once, and a busy one never sleeps.
 */
final class TickingLoops extends MultiThreadIoEventLoopGroup {
    private static final long TICK_NS = Duration.ofMillis(8).toNanos();

    /** How many rounds a quiet loop may make at once, as for a handshake. */
    private static final int BURST = 32;

    /** The longest that tasks run between two looks. Senders that are on time can go first only if they are seen. */
    private static final long TASKS_MS = 10;

    TickingLoops(String name, int threads) {
        super(threads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... arguments) {
        return new SingleThreadIoEventLoop(
                this, executor, handlers, Integer.MAX_VALUE, RejectedExecutionHandlers.reject(), TASKS_MS) {
            private long dueNs = System.nanoTime();

            @Override
            protected int runIo() {
                long nowNs = System.nanoTime();
                dueNs = Math.max(dueNs, nowNs - BURST * TICK_NS) + TICK_NS;
                LockSupport.parkNanos(dueNs - nowNs);
                return super.runIo();
            }
        };
    }
}
