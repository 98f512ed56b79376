package io.surety.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.surety.cluster.api.Subscription;
import io.surety.server.request.Failures;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Copies a subscription to a connection, no faster than the subscriber reads. Runs on the connection's thread. */
final class ResultStream {
    private static final long KEEP_ALIVE_NS = TimeUnit.SECONDS.toNanos(1);
    private static final byte[] EMPTY_LINE = {'\n'};

    private final Channel channel;
    private final Subscription subscription;
    private final Runnable onEnd;
    private long wroteNs = System.nanoTime();
    private boolean waiting;
    private boolean closed;

    ResultStream(Channel channel, Subscription subscription, Runnable onEnd) {
        this.channel = channel;
        this.subscription = subscription;
        this.onEnd = onEnd;
    }

    void start() {
        keepAlive();
        resume();
    }

    void resume() {
        if (!closed && !waiting && channel.isWritable()) {
            waiting = true;
            var _ = Failures.attempt(subscription::next).whenCompleteAsync(this::received, channel.eventLoop());
        }
    }

    void close() {
        if (!closed) {
            closed = true;
            subscription.close();
        }
    }

    private void received(byte[] lines, @Nullable Throwable thrown) {
        if (closed) {
            return;
        }
        if (thrown == null && lines.length > 0) {
            write(lines);
            waiting = false;
            resume();
            return;
        }
        if (thrown != null) {
            write(Reply.error(Failures.explain(thrown)).body());
        }
        close();
        onEnd.run();
    }

    private void keepAlive() {
        if (closed) {
            return;
        }
        if (System.nanoTime() - wroteNs >= KEEP_ALIVE_NS && channel.isWritable()) {
            write(EMPTY_LINE);
        }
        long untilDueNs = wroteNs + KEEP_ALIVE_NS - System.nanoTime();
        var _ = channel.eventLoop()
                .schedule(this::keepAlive, untilDueNs > 0 ? untilDueNs : KEEP_ALIVE_NS, TimeUnit.NANOSECONDS);
    }

    private void write(byte[] bytes) {
        wroteNs = System.nanoTime();
        channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes)))
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
}
