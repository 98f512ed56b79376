package io.surety.server.mqtt;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoHandler;
import io.surety.server.request.WallTicks;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Has a busy loop look at its sockets only once a tick, since waking for a message costs more than reading it. Tasks still
 * run at once, and a quiet loop waits for nothing. See journal/decisions/mqtt-rounds.md.
 */
public final class Ticks implements IoHandler {
    /** A loop is busy once so many sockets have been ready within a tick. */
    static final int BUSY_SOCKETS = 32;

    static final long TICK_MS = 25;

    /** The most that Java's selector gives at a time. */
    private static final int FULL_SELECTION = 1024;

    private final IoHandler sockets;
    private volatile @Nullable Thread thread;
    private long tickEndNs = System.nanoTime();
    private int readyInTick;
    private boolean wasBusy;
    private boolean mustLook;

    private Ticks(IoHandler sockets) {
        this.sockets = sockets;
    }

    public static IoHandlerFactory newFactory() {
        return executor -> new Ticks(NioIoHandler.newFactory().newHandler(executor));
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNs = System.nanoTime();
        if (nowNs - tickEndNs >= 0) {
            tickEndNs = nowNs + TimeUnit.MILLISECONDS.toNanos(WallTicks.untilNextMs(TICK_MS));
            wasBusy = readyInTick >= BUSY_SOCKETS;
            readyInTick = 0;
            mustLook = true;
        }
        if (mustLook || !(wasBusy || readyInTick >= BUSY_SOCKETS)) {
            int ready = sockets.run(context);
            readyInTick += ready;
            mustLook = ready >= FULL_SELECTION;
            return ready;
        } else if (context.canBlock()) {
            LockSupport.parkNanos(Math.min(tickEndNs - nowNs, context.delayNanos(nowNs)));
        }
        return 0;
    }

    @Override
    public void wakeup() {
        sockets.wakeup();
        LockSupport.unpark(thread);
    }

    @Override
    public void initialize() {
        thread = Thread.currentThread();
        sockets.initialize();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return sockets.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return sockets.isCompatible(type);
    }

    @Override
    public void prepareToDestroy() {
        sockets.prepareToDestroy();
    }

    @Override
    public void destroy() {
        sockets.destroy();
    }
}
