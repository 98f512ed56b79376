package io.surety.server;

import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.surety.api.Gateway;
import io.surety.query.manifest.Replanner;
import io.surety.server.access.Access;
import io.surety.server.access.Gatekeeper;
import io.surety.server.binary.BinaryConnection;
import io.surety.server.http.Compilers;
import io.surety.server.http.Endpoints;
import io.surety.server.http.HttpPort;
import io.surety.server.http.Parsers;
import io.surety.server.mqtt.DeviceChannel;
import io.surety.server.mqtt.MqttPort;
import io.surety.server.mqtt.Ticks;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import io.surety.server.watch.MeteredGateway;
import io.surety.server.watch.RefusalLog;
import io.surety.server.watch.StatusLog;
import io.surety.server.webhook.Receivers;
import io.surety.sql.PlanReview;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A node's client ports: HTTP, the binary protocol and MQTT. */
public final class Server implements AutoCloseable {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final long HTTP_BUDGET_BYTES = Math.clamp(HEAP_BYTES / 10, 64 << 20, 192 << 20);
    private static final long BINARY_BUDGET_BYTES = Math.clamp(HEAP_BYTES / 32, 16 << 20, 64 << 20);
    private static final long MQTT_BUDGET_BYTES = Math.clamp(HEAP_BYTES / 16, 16 << 20, 128 << 20);

    /** A connection that overflows its queue waits a second or more to try again. By Linux's default, each holds 4,096. */
    private static final int MQTT_ACCEPT_QUEUES = 8;

    private static final Duration COMPILING_CPU = Duration.ofSeconds(20);

    private static final int CORES = Runtime.getRuntime().availableProcessors();

    // A thread of its own, so that the kernel's queues are emptied whatever else is busy.
    private final EventLoopGroup accepting = loops("accept", 1);
    // The binary port has threads of its own, so that pongs never wait for HTTP's large bodies and results.
    private final EventLoopGroup binaryLoops = loops("binary-io", Math.clamp(CORES / 4, 1, 2));
    private final EventLoopGroup httpLoops = loops("http-io", Math.clamp(CORES / 4, 1, 2));
    private final int mqttThreads;
    private final EventLoopGroup mqttLoops;
    private final ScheduledExecutorService merging =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("merge", true));
    private final ScheduledExecutorService keeping =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("keep", true));
    private final ExecutorService parsers =
            Executors.newFixedThreadPool(Math.min(CORES, 4), new DefaultThreadFactory("http-parse", true));
    private final ExecutorService largeParsers =
            Executors.newFixedThreadPool(Math.min(CORES, 4), new DefaultThreadFactory("http-parse-large", true));
    private final ScheduledExecutorService statusLog =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("status-log", true));
    private final ExecutorService documents =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("http-documents", true));
    private final CompilerThread adminsCompiler = new CompilerThread("compile-admin", statusLog, COMPILING_CPU);
    private final CompilerThread othersCompiler = new CompilerThread("compile", statusLog, COMPILING_CPU);
    private final ScheduledExecutorService sweeping =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("token-sweep", true));
    private final EventLoopGroup addedLoops = loops("added-io", 1);
    private final ClientFiles files = ClientFiles.ofThisProcess();
    private final String bindHost;
    private final Gatekeeper keeper;

    private BooleanSupplier crowded = () -> false;
    private int httpPort;
    private int ingestPort;
    private int mqttPort;

    private Server(Gatekeeper keeper, String bindHost) {
        this.keeper = keeper;
        this.bindHost = bindHost;
        // Each sends batches of its own, so few are cheaper. But a fleet's handshakes need every core.
        mqttThreads = Math.clamp(keeper.access().secured() ? CORES : CORES / 2, 1, 8);
        mqttLoops = new MultiThreadIoEventLoopGroup(
                mqttThreads, new DefaultThreadFactory("mqtt-io", true), Ticks.newFactory());
    }

    /** What a node needs of the compiler that this server has. */
    public static Replanner replanner() {
        return new PlanReview();
    }

    /**
     * Starts listening. A port of 0 means any free one.
     *
     * @throws UncheckedIOException if a port cannot be bound
     */
    public static Server start(
            Gateway gateway,
            Access access,
            Receivers receivers,
            String bindHost,
            int httpPort,
            int ingestPort,
            int mqttPort) {
        return start(
                gateway,
                access,
                receivers,
                bindHost,
                httpPort,
                ingestPort,
                mqttPort,
                HTTP_BUDGET_BYTES,
                BINARY_BUDGET_BYTES);
    }

    /** The same, for a node that has no receivers of webhooks. */
    public static Server start(
            Gateway gateway, Access access, String bindHost, int httpPort, int ingestPort, int mqttPort) {
        return start(gateway, access, Receivers.NONE, bindHost, httpPort, ingestPort, mqttPort);
    }

    static Server start(
            Gateway node,
            Access access,
            Receivers receivers,
            String bindHost,
            int httpPort,
            int ingestPort,
            int mqttPort,
            long httpBytes,
            long binaryBytes) {
        PrometheusRegistry registry = new PrometheusRegistry();
        MeteredGateway gateway = new MeteredGateway(node, registry);
        InetSocketAddress httpAddress = new InetSocketAddress(bindHost, httpPort);
        Gatekeeper keeper = new Gatekeeper(access, gateway);
        Server server = new Server(keeper, bindHost);
        Merger merger = new Merger(gateway, server.merging);
        Endpoints endpoints = new Endpoints(
                gateway,
                merger,
                registry,
                new Parsers(server.parsers, server.largeParsers),
                server.documents,
                new Compilers(server.adminsCompiler, server.othersCompiler),
                receivers);

        ClientFiles files = server.files;
        HttpPort http = new HttpPort(endpoints, httpAddress, keeper, new MemoryBudget(node.heap(), httpBytes));
        MemoryBudget binaryBudget = new MemoryBudget(node.heap(), binaryBytes);
        MqttPort mqtt = new MqttPort(
                gateway,
                merger,
                server.keeping,
                keeper,
                new MemoryBudget(node.heap(), MQTT_BUDGET_BYTES),
                MQTT_BUDGET_BYTES / 2 / server.mqttThreads);
        server.crowded = mqtt::isCrowded;
        Listener listener = new Listener(server.accepting, NioServerSocketChannel::new, access, bindHost);
        try {
            server.httpPort = listener.listen(
                    httpPort, 1, server.httpLoops, new Admission("HTTP", ClientFiles.Kind.OTHER, files), http::serve);
            server.ingestPort = listener.listen(
                    ingestPort,
                    1,
                    server.binaryLoops,
                    new Admission("binary", ClientFiles.Kind.OTHER, files),
                    pipeline -> pipeline.addLast(new BinaryConnection(gateway, keeper, binaryBudget)));
            server.mqttPort = new Listener(server.accepting, DeviceChannel.Acceptor::new, access, bindHost)
                    .listen(
                            mqttPort,
                            MQTT_ACCEPT_QUEUES,
                            server.mqttLoops,
                            new Admission("MQTT", ClientFiles.Kind.DEVICE, files),
                            mqtt::serve);
        } catch (UncheckedIOException e) {
            server.close();
            throw e;
        }
        keeper.keepSweeping(server.sweeping);
        files.keepMeasuring(server.statusLog);
        StatusLog.start(gateway, server.statusLog);
        RefusalLog.start(gateway.refusals(), server.statusLog);
        return server;
    }

    /**
     * Opens one more port, for a protocol that starts TLS by itself. One thread serves its connections.
     *
     * @throws UncheckedIOException if it cannot be bound
     */
    public void listenInClear(String name, int port, Consumer<ChannelPipeline> protocol) {
        new Listener(accepting, NioServerSocketChannel::new, Access.OPEN, bindHost)
                .listen(port, 1, addedLoops, new Admission(name, ClientFiles.Kind.OTHER, files), protocol);
    }

    /** Whether devices are connecting faster than they can be greeted. */
    public boolean isCrowded() {
        return crowded.getAsBoolean();
    }

    /** For a port that is added. */
    public Gatekeeper gatekeeper() {
        return keeper;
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
        addedLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        merging.shutdownNow();
        keeping.shutdownNow();
        parsers.shutdownNow();
        largeParsers.shutdownNow();
        documents.shutdownNow();
        adminsCompiler.close();
        othersCompiler.close();
        statusLog.shutdownNow();
        sweeping.shutdownNow();
    }

    private static EventLoopGroup loops(String name, int threads) {
        return new MultiThreadIoEventLoopGroup(
                threads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }
}
