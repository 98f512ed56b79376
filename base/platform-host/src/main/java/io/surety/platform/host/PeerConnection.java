package io.surety.platform.host;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.surety.platform.Network.Lane;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One lane to one peer, connected whenever there is something to send. Owned by the main loop. */
final class PeerConnection {
    private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);

    /** A message of any size is taken while fewer bytes than this are queued. */
    private static final int MAX_QUEUED_BYTES = 32 << 20;

    private static final int QUEUE_ENTRY_BYTES = 64;
    private static final int RETRY_MS = 50;

    /** Well under the second that TCP waits to repeat a lost SYN, and above a round trip between regions. */
    private static final int CONNECT_TIMEOUT_MS = 250;

    /** A node keeps connections only to those that it deals with, however many it has ever called. */
    private static final int IDLE_SECONDS = 300;

    private static final int URGENT_UNACKNOWLEDGED_MS = 500;
    private static final int BULK_UNACKNOWLEDGED_MS = 1_000;

    private final String address;
    private final Runnable onRefused;
    private final Lane lane;
    private final HostLoop loop;
    /** Name lookups and the sums of TLS handshakes, either of which would hold up the main loop. */
    private final Executor slowCalls;

    private final @Nullable PeerTls tls;
    private final Bootstrap bootstrap;
    private final List<byte[]> waiting = new ArrayList<>();
    private long waitingBytes;
    private @Nullable Channel channel;
    private boolean unreachable;

    PeerConnection(
            String address,
            Lane lane,
            EventLoop eventLoop,
            HostLoop loop,
            Executor slowCalls,
            @Nullable PeerTls tls,
            ChannelHandler closeOnFailure,
            Runnable onRefused) {
        this.onRefused = onRefused;
        this.tls = tls;
        this.address = address;
        this.lane = lane;
        this.loop = loop;
        this.slowCalls = slowCalls;
        this.bootstrap = Transport.client(
                        eventLoop, lane == Lane.URGENT ? URGENT_UNACKNOWLEDGED_MS : BULK_UNACKNOWLEDGED_MS)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .option(
                        ChannelOption.WRITE_BUFFER_WATER_MARK,
                        new WriteBufferWaterMark(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES))
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        // The messages of one turn of the loop share a system call.
                        int maxHeld = FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES;
                        channel.pipeline()
                                .addLast(
                                        new FlushConsolidationHandler(maxHeld, true),
                                        new CloseWhenIdle(),
                                        closeOnFailure);
                    }
                });
    }

    private static final class CloseWhenIdle extends IdleStateHandler {
        CloseWhenIdle() {
            super(0, IDLE_SECONDS, 0);
        }

        @Override
        protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
            var unused = context.close();
        }
    }

    void send(byte[] bytes, int length) {
        if (channel != null && channel.isActive()) {
            write(channel, bytes, length);
        } else if (waitingBytes < MAX_QUEUED_BYTES) {
            // An attempt to connect is under way exactly while messages are waiting.
            if (waiting.isEmpty()) {
                loop.schedule(unreachable ? RETRY_MS : 0, this::connect);
            }
            waiting.add(Arrays.copyOf(bytes, length));
            waitingBytes += QUEUE_ENTRY_BYTES + length;
        }
    }

    private static void write(Channel channel, byte[] bytes, int length) {
        if (channel.isWritable()) {
            var unused = channel.writeAndFlush(Frames.encode(channel.alloc(), bytes, length), channel.voidPromise());
        }
    }

    private void connect() {
        loop.when(CompletableFuture.supplyAsync(this::resolve, slowCalls), this::connectTo, this::failed);
    }

    private InetSocketAddress resolve() {
        int colon = address.lastIndexOf(':');
        try {
            int port = Integer.parseInt(address.substring(colon + 1));
            return new InetSocketAddress(InetAddress.getByName(address.substring(0, colon)), port);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void connectTo(InetSocketAddress resolved) {
        ChannelFuture attempt = bootstrap.connect(resolved);
        var unused = attempt.addListener(done -> loop.runNow(() -> {
            if (!attempt.isSuccess()) {
                failed(attempt.cause());
            } else if (tls == null) {
                connected(attempt.channel());
            } else {
                shakeHands(attempt.channel(), tls, resolved);
            }
        }));
    }

    private void shakeHands(Channel fresh, PeerTls peerTls, InetSocketAddress peer) {
        SslHandler handler =
                peerTls.connecting().newHandler(fresh.alloc(), peer.getHostString(), peer.getPort(), slowCalls);
        fresh.pipeline().addFirst(handler);
        var unused = handler.handshakeFuture()
                .addListener(handshake -> loop.runNow(() -> {
                    if (handshake.isSuccess()) {
                        connected(fresh);
                    } else {
                        failed(handshake.cause());
                    }
                }));
    }

    private void connected(Channel fresh) {
        if (unreachable && lane == Lane.URGENT) {
            LOG.info("Reached peer {}", address);
        }
        unreachable = false;
        channel = fresh;
        waiting.forEach(message -> write(fresh, message, message.length));
        clearWaiting();
    }

    private void failed(Throwable cause) {
        if (!unreachable && lane == Lane.URGENT) {
            LOG.info("Cannot reach peer {}: {}", address, cause.getMessage());
            if (cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException)) {
                loop.execute(onRefused);
            }
        }
        unreachable = true;
        clearWaiting();
    }

    private void clearWaiting() {
        waiting.clear();
        waitingBytes = 0;
    }
}
