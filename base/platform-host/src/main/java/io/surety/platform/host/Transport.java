package io.surety.platform.host;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.ThreadFactory;

/** Netty's epoll transport where it is available, since only it can give up on a silent connection; otherwise NIO. */
final class Transport {
    /** Netty's default lets a stream of tasks keep a loop from its sockets and timers for a whole second. */
    private static final long TASK_QUANTUM_MS = 2;

    private static final int KEEPALIVE_IDLE_SECONDS = 30;

    /** Small messages alternate with entries, each of which would take several reads if the buffer shrank to fit them. */
    private static final int USUAL_READ_BYTES = 32 << 10;

    private static final int MOST_READ_BYTES = 256 << 10;

    private Transport() {}

    static EventLoop newEventLoop(ThreadFactory threads) {
        return new SingleThreadIoEventLoop(
                null,
                threads,
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM_MS);
    }

    /** Keep-alive clears away connections that their sender abandoned during a network cut. */
    static ServerBootstrap server(EventLoop loop) {
        ServerBootstrap server = new ServerBootstrap()
                .group(loop)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(USUAL_READ_BYTES, USUAL_READ_BYTES, MOST_READ_BYTES))
                .childOption(ChannelOption.SO_KEEPALIVE, true);
        return Epoll.isAvailable()
                ? server.channel(EpollServerSocketChannel.class)
                        .childOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS)
                : server.channel(NioServerSocketChannel.class);
    }

    /** The connection fails once data has gone unacknowledged for so long, rather than wait out TCP's back-off. */
    static Bootstrap client(EventLoop loop, int unacknowledgedMs) {
        Bootstrap client = new Bootstrap().group(loop).option(ChannelOption.TCP_NODELAY, true);
        return Epoll.isAvailable()
                ? client.channel(EpollSocketChannel.class).option(EpollChannelOption.TCP_USER_TIMEOUT, unacknowledgedMs)
                : client.channel(NioSocketChannel.class);
    }
}
