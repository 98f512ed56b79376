package io.surety.server.mqtt;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.channels.ScatteringByteChannel;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Has a loop begin only a tick's worth of TLS handshakes between two looks at its sockets. With thousands begun at once,
 * every later step would wait seconds for its turn, and clients would give up on work that was nearly done. Each that waits
 * holds one of the port's connections. Used on the loop. See journal/decisions/latecomers.md.
 */
final class Handshakes {
    private static final long SLICE_NS = TimeUnit.MILLISECONDS.toNanos(Ticks.TICK_MS);

    /** A crowd's backlog follows its handshakes. */
    private static final long CROWD_NS = TimeUnit.SECONDS.toNanos(3);

    private final Turns.Timer timer;
    private final LongSupplier clockNs;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();

    private volatile long crowdedUntilNs;

    Handshakes(Turns.Timer timer, LongSupplier clockNs) {
        this.timer = timer;
        this.clockNs = clockNs;
        crowdedUntilNs = clockNs.getAsLong();
    }

    void add(Runnable begin) {
        if (waiting.isEmpty()) {
            timer.after(0, this::beginSome);
        }
        waiting.add(begin);
    }

    /** Whether a turn has lately left some waiting. Safe on any thread. */
    boolean isCrowded() {
        return clockNs.getAsLong() - crowdedUntilNs < 0;
    }

    /** The newest go first, since the oldest are about to give up. */
    private void beginSome() {
        long endNs = clockNs.getAsLong() + SLICE_NS;
        try {
            while (!waiting.isEmpty() && clockNs.getAsLong() - endNs < 0) {
                waiting.removeLast().run();
            }
        } finally {
            if (!waiting.isEmpty()) {
                crowdedUntilNs = endNs + CROWD_NS;
                timer.after(0, this::beginSome);
            }
        }
    }

    /** Reads what has come of a client's hello, or gives -1 if the client has gone since it sent that. */
    static int readHello(ScatteringByteChannel socket, ByteBuf into) throws IOException {
        int bytes = into.writeBytes(socket, into.writableBytes());
        int more = bytes > 0 && into.isWritable() ? into.writeBytes(socket, into.writableBytes()) : 0;
        return more < 0 ? -1 : bytes + more;
    }
}
