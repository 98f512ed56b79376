package io.surety.postgres.node;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.surety.server.request.Failures;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Copies what one connection reads to another, and holds that one back while this one is full. */
final class Relay extends ChannelInboundHandlerAdapter {
    private static final long UNREAD_SECONDS = 60;

    private final Channel other;
    private @Nullable Future<?> deadline;

    Relay(Channel other) {
        this.other = other;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        other.writeAndFlush(bytes).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        boolean writable = context.channel().isWritable();
        other.config().setAutoRead(writable);
        if (deadline != null) {
            deadline.cancel(false);
        }
        // An answer that nobody reads would keep its memory from other queries.
        deadline = writable
                ? null
                : context.executor().schedule(() -> context.close().isDone(), UNREAD_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        other.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        Failures.logClosing(failure);
        var _ = context.close();
    }
}
