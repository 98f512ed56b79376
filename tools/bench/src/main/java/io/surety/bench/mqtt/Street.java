package io.surety.bench.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import io.surety.workload.PlugStream;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A process that holds some homes' MQTT connections on one thread, and does as its parent asks until that ends. */
final class Street {
    private static final int MQTT_PORT_OFFSET = 3;

    /** On one machine, a node would otherwise pay for waking this thread with each acknowledgement. */
    private static final Duration NAP = Duration.ofMillis(2);

    // So that neither connecting nor publishing starves the other.
    private static final int LETTERS_AT_A_TIME = 4;
    private static final int CONNECTS_AT_A_TIME = 100;

    /**
     * With no authority, there is no TLS.
     *
     * @param numbers each home's in the fleet
     */
    record Plan(
            List<String> urls,
            @Nullable String authorityFile,
            String token,
            Payload payload,
            List<Integer> numbers,
            List<Long> homes) {}

    private final Pipe pipe;
    private final Home.Service service;
    private final List<Home> homes = new ArrayList<>();
    private final Long2ObjectMap<Home> homesById = new Long2ObjectOpenHashMap<>();
    private int nextAlarm;

    private Street(Pipe pipe, Plan plan) throws IOException {
        this.pipe = pipe;
        List<InetSocketAddress> nodes = plan.urls().stream()
                .map(URI::create)
                .map(url -> new InetSocketAddress(url.getHost(), url.getPort() + MQTT_PORT_OFFSET))
                .toList();
        long[] alarmsMs = new long[plan.homes().size()];
        Arrays.fill(alarmsMs, Home.NO_ALARM);
        SslContext tls = plan.authorityFile() == null ? null : tls(plan.authorityFile());
        service = new Home.Service(
                nodes, tls, plan.token(), plan.payload(), Selector.open(), new Wire.Buffers(), alarmsMs);
        for (long home : plan.homes()) {
            homes.add(new Home(homes.size(), plan.numbers().get(homes.size()), service));
            homesById.put(home, homes.getLast());
        }
    }

    private static SslContext tls(String authorityFile) throws IOException {
        SslContext tls = SslContextBuilder.forClient()
                .trustManager(new File(authorityFile))
                .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
                // As devices' libraries do. BoringSSL's post-quantum default would use the sender's whole CPU.
                .option(OpenSslContextOption.GROUPS, new String[] {"X25519"})
                .option(OpenSslContextOption.USE_TASKS, false)
                .endpointIdentificationAlgorithm("HTTPS")
                .build();
        if (tls.sessionContext() instanceof OpenSslSessionContext sessions) {
            // Homes would resume each other's sessions, which real ones cannot.
            sessions.setSessionCacheEnabled(false);
        }
        return tls;
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        Pipe pipe = new Pipe(System.in, System.out);
        System.setOut(System.err);
        Street street =
                new Street(pipe, JsonMapper.shared().readValue(pipe.read().body(), Plan.class));
        CompletableFuture<?> parentEnded =
                ProcessHandle.current().parent().orElseThrow().onExit();
        while (!parentEnded.isDone()) {
            street.work();
            if (!pipe.hasLetter()) {
                Thread.sleep(NAP);
            }
        }
    }

    private void work() throws IOException {
        for (int letters = 0; letters < LETTERS_AT_A_TIME && pipe.hasLetter(); letters++) {
            Pipe.Letter request = pipe.read();
            var _ = serve(request).whenComplete((reply, thrown) -> {
                if (thrown == null) {
                    pipe.write(Pipe.Kind.DONE, request.id(), reply);
                } else {
                    pipe.write(Pipe.Kind.FAILED, request.id(), thrown.toString().getBytes(UTF_8));
                }
            });
            serveSockets();
        }
        serveSockets();
        long[] alarmsMs = service.alarmsMs();
        long nowMs = Home.nowMs();
        for (int seen = 0, woken = 0; seen < alarmsMs.length / 8 + 1 && woken < CONNECTS_AT_A_TIME; seen++) {
            if (alarmsMs[nextAlarm] <= nowMs) {
                homes.get(nextAlarm).reconnect();
                woken++;
            }
            nextAlarm = nextAlarm + 1 == alarmsMs.length ? 0 : nextAlarm + 1;
        }
    }

    private void serveSockets() throws IOException {
        service.selector().selectNow(key -> ((Home) key.attachment()).serve());
    }

    private CompletableFuture<byte[]> serve(Pipe.Letter request) {
        if (request.kind() == Pipe.Kind.RECONNECT) {
            return CompletableFuture.allOf(homes.stream().map(Home::restart).toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> new byte[0]);
        }
        ReadingBatch batch = ReadingBatch.decode(PlugStream.SCHEMA, request.body());
        return Runs.<Home>send(batch, homesById::get, Home::publish).thenApply(Verdicts::encode);
    }
}
