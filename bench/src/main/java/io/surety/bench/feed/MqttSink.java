package io.surety.bench.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.surety.client.ClusterApi;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.workload.PlugStream;
import io.surety.workload.TextFormat;
import io.surety.workload.Trace;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;

/** A connection for each home, and a message for each home in a batch. History is sent by the Java client, being far quicker. */
public final class MqttSink implements Sink {
    private static final int MQTT_PORT_OFFSET = 3;
    private static final int SPARE_FILES = 500;
    private static final int MAX_UNANSWERED_ROWS = 8_000_000;
    private static final long CONNECT_PATIENCE_SECONDS = 120;

    private final Sink history;
    private final EventLoopGroup loops;
    private final Map<Long, Home> homes = new HashMap<>();
    private final Semaphore room = new Semaphore(MAX_UNANSWERED_ROWS);
    private volatile boolean live;

    /** Returns once every home is connected. */
    public MqttSink(ClusterApi api, Trace trace) throws InterruptedException {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getMaxFileDescriptorCount() < trace.homeCount() + SPARE_FILES) {
            throw new IllegalArgumentException("a process may open " + system.getMaxFileDescriptorCount()
                    + " files, too few for " + trace.homeCount() + " homes: raise ulimit -Hn, or give fewer --plugs");
        }
        List<InetSocketAddress> nodes = api.urls().stream()
                .map(URI::create)
                .map(url -> new InetSocketAddress(url.getHost(), url.getPort() + MQTT_PORT_OFFSET))
                .toList();
        Home.Service service = new Home.Service(
                nodes, api.credentials().tls().map(MqttSink::forNetty).orElse(null), api.credentials());
        history = new NativeSink(api);
        loops = new MultiThreadIoEventLoopGroup(
                Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8),
                new DefaultThreadFactory("homes", true),
                NioIoHandler.newFactory());
        for (int home = 0; home < trace.homeCount(); home++) {
            homes.put(trace.homeId(trace.firstPlug(home)), new Home(home, loops.next(), service));
        }
        connectAll(true);
    }

    public void goLive() {
        live = true;
    }

    /** Drops every connection at once, and returns when the last home is back. */
    public void reconnectAll() {
        connectAll(false);
    }

    @Override
    public StreamSchema schema() {
        return history.schema();
    }

    @Override
    public CompletableFuture<Verdicts> send(ReadingBatch batch) throws InterruptedException {
        if (!live) {
            return history.send(batch);
        }
        int rows = batch.size();
        room.acquire(rows);
        long[] homeIds = batch.longs(PlugStream.HOME);
        Verdicts.Builder verdicts = new Verdicts.Builder();
        List<CompletableFuture<Void>> answers = new ArrayList<>();
        for (int from = 0, to = 0; from < rows; from = to) {
            while (to < rows && homeIds[to] == homeIds[from]) {
                to++;
            }
            int[] own = IntStream.range(from, to).toArray();
            StringBuilder csv = new StringBuilder(TextFormat.CSV.header());
            TextFormat.CSV.appendRows(batch.select(own), csv);
            answers.add(Objects.requireNonNull(homes.get(homeIds[from]))
                    .publish(csv.toString().getBytes(UTF_8), own.length)
                    .thenAccept(part -> {
                        synchronized (verdicts) {
                            verdicts.scatter(part, own);
                        }
                    }));
        }
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> room.release(rows))
                .thenApply(_ -> verdicts.build(rows));
    }

    @Override
    public void close() {
        history.close();
        var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private void connectAll(boolean first) {
        try {
            CompletableFuture.allOf(homes.values().stream()
                            .map(home -> home.reconnect(first))
                            .toArray(CompletableFuture<?>[]::new))
                    .orTimeout(CONNECT_PATIENCE_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            close();
            throw new IllegalStateException("not every home could connect: " + e.getCause(), e);
        }
    }

    private static SslContext forNetty(SSLContext tls) {
        return new JdkSslContext(
                tls,
                true,
                null,
                IdentityCipherSuiteFilter.INSTANCE,
                ApplicationProtocolConfig.DISABLED,
                ClientAuth.NONE,
                null,
                false);
    }
}
