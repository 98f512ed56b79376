package io.surety.platform.host;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.surety.platform.Network;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Peer messages over TCP. A node sends on connections that it opened, and receives on those that it accepted. */
final class HostNetwork implements Network {
    /** Messages for a node that has gone may share a connection with those for the one that has its address now. */
    private static final long MISDIRECTED_MS = 1_000;

    private record Route(String address, Lane lane) {}

    private final EventLoop eventLoop;
    private final HostLoop mainLoop;
    private final Executor slowCalls;
    private final @Nullable PeerTls tls;
    private final ChannelHandler closeOnFailure;
    private final Map<Route, PeerConnection> connections = new HashMap<>();
    private final Frames frames = new Frames();
    private @Nullable Accepted delivering;
    private volatile Receiver receiver = (_, _) -> {};
    private volatile Consumer<String> refusedListener = unheard -> {};

    HostNetwork(
            EventLoop eventLoop,
            HostLoop mainLoop,
            Executor slowCalls,
            @Nullable PeerTls tls,
            Consumer<Throwable> halt) {
        this.tls = tls;
        this.eventLoop = eventLoop;
        this.mainLoop = mainLoop;
        this.slowCalls = slowCalls;
        this.closeOnFailure = new CloseOnFailure(halt);
    }

    void bind(InetSocketAddress address) {
        ChannelFuture bound = Transport.server(eventLoop)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.accepting().newHandler(channel.alloc(), slowCalls));
                        }
                        channel.pipeline().addLast(frames.new Reader(new Accepted(channel)), closeOnFailure);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IllegalStateException(
                    "cannot listen for peers on " + address.getHostString() + ":" + address.getPort() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
    }

    @Override
    public void send(String address, Lane lane, byte[] bytes, int length) {
        if (!eventLoop.inEventLoop()) {
            throw new IllegalStateException("messages must be sent from the main loop");
        }
        if (length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("a message of " + length + " bytes is over the limit");
        }
        connections
                .computeIfAbsent(new Route(address, lane), this::newConnection)
                .send(bytes, length);
    }

    private PeerConnection newConnection(Route route) {
        return new PeerConnection(
                route.address,
                route.lane,
                eventLoop,
                mainLoop,
                slowCalls,
                tls,
                closeOnFailure,
                () -> refusedListener.accept(route.address));
    }

    @Override
    public void onRefused(Consumer<String> listener) {
        refusedListener = listener;
    }

    @Override
    public void listen(Receiver receiver) {
        this.receiver = receiver;
    }

    @Override
    public void noteAddressee(boolean isThisNode) {
        Objects.requireNonNull(delivering).note(isThisNode);
    }

    /** A connection that a peer has opened. While a name gave an old address, it may have been meant for another node. */
    private final class Accepted implements Receiver {
        private final Channel channel;
        private boolean wanted;
        private boolean doubted;

        Accepted(Channel channel) {
            this.channel = channel;
        }

        @Override
        public void accept(byte[] bytes, int length) {
            delivering = this;
            mainLoop.runNow(() -> receiver.accept(bytes, length));
        }

        void note(boolean isForThisNode) {
            wanted |= isForThisNode;
            if (!wanted && !doubted) {
                doubted = true;
                mainLoop.schedule(MISDIRECTED_MS, this::closeUnlessWanted);
            }
        }

        private void closeUnlessWanted() {
            if (!wanted) {
                var unused = channel.close();
            }
        }
    }
}
