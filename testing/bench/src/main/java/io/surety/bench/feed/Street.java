package io.surety.bench.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.surety.client.ClusterApi;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import io.surety.workload.PlugStream;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A process that holds some homes' MQTT connections, and does as its parent asks until that ends. */
final class Street {
    private static final int MQTT_PORT_OFFSET = 3;
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    private static final long NAP_NS = 2_000_000;

    /** The homes are numbered from {@code firstNumber}. With no authority, there is no TLS. */
    record Plan(List<String> urls, @Nullable String authorityFile, String token, int firstNumber, List<Long> homes) {
        static Plan of(ClusterApi api, int firstNumber, List<Long> homes) {
            return new Plan(
                    api.urls(),
                    api.credentials().authorityFile().map(Object::toString).orElse(null),
                    api.credentials().token(),
                    firstNumber,
                    homes);
        }
    }

    private final Map<Long, Home> homes = new HashMap<>();

    private Street(Plan plan) throws IOException {
        Home.Service service = serviceOf(plan, PlugStream.NAME);
        EventLoopGroup loops = newLoops();
        for (long home : plan.homes()) {
            homes.put(home, new Home(plan.firstNumber() + homes.size(), loops.next(), service));
        }
    }

    static EventLoopGroup newLoops() {
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(
                THREADS, new DefaultThreadFactory("homes", true), NioIoHandler.newFactory());
        // On loopback, a node would pay for waking a thread that waits on its socket. Real homes are on other machines.
        loops.forEach(loop -> {
            var _ = loop.scheduleWithFixedDelay(() -> LockSupport.parkNanos(NAP_NS), 0, 1, TimeUnit.NANOSECONDS);
        });
        return loops;
    }

    static Home.Service serviceOf(Plan plan, String stream) throws IOException {
        List<InetSocketAddress> nodes = plan.urls().stream()
                .map(URI::create)
                .map(url -> new InetSocketAddress(url.getHost(), url.getPort() + MQTT_PORT_OFFSET))
                .toList();
        SslContext tls = plan.authorityFile() == null
                ? null
                : SslContextBuilder.forClient()
                        .trustManager(new File(plan.authorityFile()))
                        // As devices' libraries do. BoringSSL's post-quantum default would use the sender's whole CPU.
                        .option(OpenSslContextOption.GROUPS, new String[] {"X25519"})
                        .endpointIdentificationAlgorithm("HTTPS")
                        .build();
        return new Home.Service(nodes, tls, plan.token(), stream);
    }

    public static void main(String[] args) throws IOException {
        Pipe pipe = new Pipe(System.in, System.out);
        System.setOut(System.err);
        Street street = new Street(JsonMapper.shared().readValue(pipe.read().body(), Plan.class));
        try {
            while (true) {
                Pipe.Letter request = pipe.read();
                var _ = street.serve(request).whenComplete((reply, thrown) -> {
                    if (thrown == null) {
                        pipe.write(Pipe.Kind.DONE, request.id(), reply);
                    } else {
                        pipe.write(
                                Pipe.Kind.FAILED,
                                request.id(),
                                thrown.toString().getBytes(UTF_8));
                    }
                });
            }
        } catch (EOFException _) {
            // The benchmark has ended.
        }
    }

    private CompletableFuture<byte[]> serve(Pipe.Letter request) {
        if (request.kind() == Pipe.Kind.RECONNECT) {
            return CompletableFuture.allOf(
                            homes.values().stream().map(Home::reconnect).toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> new byte[0]);
        }
        ReadingBatch batch = ReadingBatch.decode(PlugStream.SCHEMA, request.body());
        return Runs.send(batch, home -> Objects.requireNonNull(homes.get(home)), Home::publish)
                .thenApply(Verdicts::encode);
    }
}
