package io.surety.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.surety.cluster.api.Gateway;
import io.surety.server.access.Access;
import io.surety.server.binary.BinaryConnection;
import io.surety.server.http.Endpoints;
import io.surety.server.http.HttpPort;
import io.surety.server.mqtt.MqttPort;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import io.surety.server.watch.MeteredGateway;
import io.surety.server.watch.StatusLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A node's client ports: HTTP, the binary protocol and MQTT. */
public final class Server implements AutoCloseable {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final long HTTP_BUDGET_BYTES = Math.clamp(HEAP_BYTES / 10, 64 << 20, 192 << 20);
    private static final long BINARY_BUDGET_BYTES = Math.clamp(HEAP_BYTES / 32, 16 << 20, 64 << 20);
    private static final long MQTT_BUDGET_BYTES = Math.clamp(HEAP_BYTES / 16, 16 << 20, 128 << 20);
    private static final int FILES_PERCENT = 90;
    /** Less, so that a fleet cannot lock its operators out. */
    private static final int MQTT_FILES_PERCENT = 80;

    private static final int IDLE_SECONDS = 60;
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    // A connection that overflows the kernel's queue waits seconds to try again, so accepting never waits for other
    // work.
    private final EventLoopGroup accepting = loops("accept", 1);
    // The binary port has threads of its own, so that pongs never wait for HTTP's large bodies and results.
    private final EventLoopGroup binaryLoops = loops("binary-io", Math.clamp(CORES / 4, 1, 2));
    private final EventLoopGroup httpLoops = loops("http-io", Math.clamp(CORES / 4, 1, 2));
    // These also parse.
    private final EventLoopGroup mqttLoops = loops("mqtt-io", Math.clamp(CORES / 2, 1, 4));
    // A fleet that reconnects must not hold up the homes that are already back. A connection has one task at most.
    private final ExecutorService handshakes =
            Executors.newFixedThreadPool(Math.clamp(CORES / 2, 1, 4), new DefaultThreadFactory("handshake", true));
    private final ScheduledExecutorService merging =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("merge", true));
    private final ExecutorService parsers =
            Executors.newFixedThreadPool(Math.min(CORES, 4), new DefaultThreadFactory("http-parse", true));
    private final ScheduledExecutorService statusLog =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("status-log", true));
    private final ExecutorService compiler =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("http-compile", true));
    private final Access access;
    private int httpPort;
    private int ingestPort;
    private int mqttPort;

    private Server(Access access) {
        this.access = access;
    }

    /**
     * Starts listening. A port of 0 means any free one.
     *
     * @throws UncheckedIOException if a port cannot be bound
     */
    public static Server start(
            Gateway gateway, Access access, String bindHost, int httpPort, int ingestPort, int mqttPort) {
        return start(gateway, access, bindHost, httpPort, ingestPort, mqttPort, HTTP_BUDGET_BYTES, BINARY_BUDGET_BYTES);
    }

    static Server start(
            Gateway node,
            Access access,
            String bindHost,
            int httpPort,
            int ingestPort,
            int mqttPort,
            long httpBytes,
            long binaryBytes) {
        PrometheusRegistry registry = new PrometheusRegistry();
        MeteredGateway gateway = new MeteredGateway(node, registry);
        InetSocketAddress httpAddress = new InetSocketAddress(bindHost, httpPort);
        Server server = new Server(access);
        Merger merger = new Merger(gateway, server.merging);
        Endpoints endpoints = new Endpoints(gateway, merger, registry, server.parsers, server.compiler);
        AtomicInteger connections = new AtomicInteger();
        HttpPort http = new HttpPort(endpoints, httpAddress, access, new MemoryBudget(httpBytes));
        MemoryBudget binaryBudget = new MemoryBudget(binaryBytes);
        server.httpPort = server.listen(
                server.httpLoops, httpAddress, Admission.ofFiles("HTTP", FILES_PERCENT, connections), http::serve);
        server.ingestPort = server.listen(
                server.binaryLoops,
                new InetSocketAddress(bindHost, ingestPort),
                Admission.ofFiles("binary", FILES_PERCENT, connections),
                pipeline -> pipeline.addLast(new BinaryConnection(gateway, access, binaryBudget)));
        MqttPort mqtt = new MqttPort(gateway, merger, server.merging, access, new MemoryBudget(MQTT_BUDGET_BYTES));
        server.mqttPort = server.listen(
                server.mqttLoops,
                new InetSocketAddress(bindHost, mqttPort),
                Admission.ofFiles("MQTT", MQTT_FILES_PERCENT, connections),
                mqtt::serve);
        StatusLog.start(gateway, server.statusLog);
        return server;
    }

    public int httpPort() {
        return httpPort;
    }

    public int ingestPort() {
        return ingestPort;
    }

    public int mqttPort() {
        return mqttPort;
    }

    /** Closes the ports and every connection. */
    @Override
    public void close() {
        accepting.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        httpLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        binaryLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        mqttLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        handshakes.shutdownNow();
        merging.shutdownNow();
        parsers.shutdownNow();
        compiler.shutdownNow();
        statusLog.shutdownNow();
    }

    private int listen(
            EventLoopGroup loops, InetSocketAddress address, Admission admission, Consumer<ChannelPipeline> protocol) {
        ChannelFuture bound = new ServerBootstrap()
                .group(accepting, loops)
                .handler(admission)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        access.secure(channel, handshakes);
                        protocol.accept(channel.pipeline()
                                .addLast(new IdleStateHandler(true, 0, 0, IDLE_SECONDS, TimeUnit.SECONDS)));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new UncheckedIOException(
                    "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + bound.cause(),
                    new IOException(bound.cause()));
        }
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    private static EventLoopGroup loops(String name, int threads) {
        return new MultiThreadIoEventLoopGroup(
                threads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }
}
