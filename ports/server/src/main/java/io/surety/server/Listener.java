package io.surety.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.handler.timeout.IdleStateHandler;
import io.surety.server.access.Access;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.StandardSocketOptions;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Opens client ports, and hands each connection to its protocol. It uses NIO, since Netty's epoll transport reads all
 * that a closing client has sent, even from a connection that is told to wait.
 */
record Listener(EventLoopGroup accepting, ChannelFactory<ServerChannel> sockets, Access access, String host) {
    private static final int IDLE_SECONDS = 60;

    /**
     * Returns the port, which is any free one if 0 is given.
     *
     * @param queues how many sockets share the port. The kernel caps each one's queue of new connections.
     */
    int listen(int port, int queues, EventLoopGroup loops, Admission admission, Consumer<ChannelPipeline> protocol) {
        ServerBootstrap server = new ServerBootstrap()
                .group(accepting, loops)
                .handler(admission)
                .channelFactory(sockets)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(NioChannelOption.of(StandardSocketOptions.SO_REUSEPORT), queues > 1)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        access.secure(channel);
                        protocol.accept(channel.pipeline()
                                .addLast(new IdleStateHandler(true, 0, 0, IDLE_SECONDS, TimeUnit.SECONDS)));
                    }
                });
        try {
            int bound = queues > 1 ? requireFree(port) : port;
            for (int queue = 0; queue < queues; queue++) {
                bound = bind(server, bound);
            }
            return bound;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen on " + host + ":" + port + ": " + e.getMessage(), e);
        }
    }

    private int bind(ServerBootstrap server, int port) throws IOException {
        ChannelFuture bound = server.bind(host, port).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(bound.cause());
        }
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    /** Sockets that share a port would also share it with another node's, without a word. */
    private int requireFree(int port) throws IOException {
        try (ServerSocket alone = new ServerSocket()) {
            alone.setReuseAddress(true);
            alone.bind(new InetSocketAddress(host, port));
            return alone.getLocalPort();
        }
    }
}
