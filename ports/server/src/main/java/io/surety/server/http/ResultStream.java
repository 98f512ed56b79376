package io.surety.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.surety.api.Subscription;
import io.surety.protocol.SuretyException;
import io.surety.server.request.Failures;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Copies a subscription to a connection, no faster than the subscriber reads. Runs on the connection's thread. */
final class ResultStream {
    private static final long KEEP_ALIVE_NS = TimeUnit.SECONDS.toNanos(1);
    /** A line may be shared with other subscribers, and only the piece that is on its way is copied. */
    private static final int PIECE_BYTES = 64 << 10;

    private static final byte[] EMPTY_LINE = {'\n'};

    private final Channel channel;
    private final Subscription subscription;
    private final Runnable onEnd;
    private long wroteNs = System.nanoTime();
    private ByteBuf unsent = Unpooled.EMPTY_BUFFER;
    private boolean waiting;
    private boolean closed;

    ResultStream(Channel channel, Subscription subscription, Runnable onEnd) {
        this.channel = channel;
        this.subscription = subscription;
        this.onEnd = onEnd;
    }

    void start(boolean keptAlive) {
        var _ = subscription.dropped().thenRun(() -> {
            var _ = channel.close();
        });
        if (keptAlive) {
            keepAlive();
        }
        resume();
    }

    void resume() {
        while (!closed && unsent.isReadable() && channel.isWritable()) {
            ByteBuf piece = unsent.readRetainedSlice(Math.min(PIECE_BYTES, unsent.readableBytes()));
            unsent = unsent.isReadable() ? unsent : Unpooled.EMPTY_BUFFER;
            write(piece);
        }
        if (!closed && !waiting && !unsent.isReadable() && channel.isWritable()) {
            waiting = true;
            var _ = Failures.attempt(subscription::next).whenCompleteAsync(this::received, channel.eventLoop());
        }
    }

    /** Ends it now. A subscriber that is behind with its reading is cut off, since the error could not reach it. */
    void abort(SuretyException why) {
        if (!closed && (unsent.isReadable() || !channel.isWritable())) {
            var _ = channel.close();
        } else {
            received(new byte[0], why);
        }
    }

    void close() {
        if (!closed) {
            closed = true;
            unsent = Unpooled.EMPTY_BUFFER;
            subscription.close();
        }
    }

    private void received(byte[] lines, @Nullable Throwable thrown) {
        if (closed) {
            return;
        }
        if (thrown == null && lines.length > 0) {
            unsent = Unpooled.wrappedBuffer(lines);
            waiting = false;
            resume();
            return;
        }
        if (thrown != null) {
            write(Unpooled.wrappedBuffer(Reply.error(Failures.explain(thrown)).body()));
        }
        close();
        onEnd.run();
    }

    private void keepAlive() {
        if (closed) {
            return;
        }
        if (System.nanoTime() - wroteNs >= KEEP_ALIVE_NS && !unsent.isReadable() && channel.isWritable()) {
            write(Unpooled.wrappedBuffer(EMPTY_LINE));
        }
        long untilDueNs = wroteNs + KEEP_ALIVE_NS - System.nanoTime();
        var _ = channel.eventLoop()
                .schedule(this::keepAlive, untilDueNs > 0 ? untilDueNs : KEEP_ALIVE_NS, TimeUnit.NANOSECONDS);
    }

    private void write(ByteBuf bytes) {
        wroteNs = System.nanoTime();
        channel.writeAndFlush(new DefaultHttpContent(bytes)).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
}
