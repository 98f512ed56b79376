package io.surety.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.surety.cli.local.Layout;
import io.surety.cli.local.ProcessCluster;
import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import io.surety.platform.host.DirectoryLock;
import io.surety.query.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The steps of docs/webhooks.md, on real processes. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WebhookDeliveryTest {
    private static final long START = 1_700_000_000;
    private static final String MANIFEST = """
            streams:
              readings: {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home], lateness: 1s, ahead: 1m, clock: manual}
            tasks:
              count:
                sql: SELECT home, COUNT(*) FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR) GROUP BY window_end, home
                contract: {ceiling: 5s}
            webhooks:
              counted: {task: count, receiver: pager}
            """;

    private final List<JsonNode> taken = new CopyOnWriteArrayList<>();
    private volatile long takesThrough = START + 5;
    private HttpServer receiver;
    private ProcessCluster cluster;
    private ClusterApi api;

    @AfterEach
    void stop() {
        receiver.stop(0);
        cluster.close();
    }

    @Test
    void everyChangeArrivesInOrderThoughTheReceiverFailsAndTheSenderDies(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        receiver = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/s3cret", this::receive);
        receiver.start();
        cluster = new ProcessCluster(dir, new Layout(3, RealCluster.freePorts()), false, _ -> {});
        cluster.start();
        api = new ClusterApi(cluster.urls(), Credentials.NONE).withPatience(Duration.ofMinutes(5));
        assertThatThrownBy(() -> api.apply(MANIFEST, true)).hasMessageContaining("receivers.yaml");
        Files.setPosixFilePermissions(
                Files.writeString(
                        dir.resolve("receivers.yaml"),
                        "pager: {url: 'http://127.0.0.1:"
                                + receiver.getAddress().getPort() + "/s3cret'}"),
                PosixFilePermissions.fromString("rw-------"));
        api.apply(MANIFEST, false);
        api.advanceClock("readings", START * 1000);
        for (long second = START; second < START + 10; second++) {
            api.post("/v1/streams/readings/readings", "text/csv", "ts,home,load\n" + second + ",17,1\n");
        }
        api.advanceClock("readings", (START + 20) * 1000);

        JsonNode failing = awaitStatus(hook -> hook.path("cause").asString("").contains("503"));
        assertThat(failing.path("state").asString()).isEqualTo("failing");
        String sender = failing.path("node").asString();
        ProcessHandle process = DirectoryLock.holder(dir.resolve(sender)).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
        takesThrough = Long.MAX_VALUE;
        awaitStatus(hook -> hook.path("through").asLong(0) >= START + 10);

        // A repeat has the same id and content.
        assertThat(taken.stream()
                        .distinct()
                        .filter(body -> !body.path("rows").isEmpty())
                        .map(body -> body.at("/rows/0/1").asInt()))
                .containsExactlyElementsOf(IntStream.rangeClosed(1, 10).boxed().toList());
        assertThat(taken).allMatch(body -> body.at("/quality/level").asString().equals("exact"));
        assertThat(api.status() + api.get("/v1/manifest") + Files.readString(dir.resolve(sender + ".log")))
                .contains("pager")
                .doesNotContain("s3cret");
        api.deleteWebhook("counted");
        assertThat(api.get("/v1/manifest")).doesNotContain("webhooks");
    }

    private JsonNode awaitStatus(Predicate<JsonNode> wanted) throws InterruptedException {
        while (true) {
            JsonNode webhook = Json.MAPPER.readTree(api.status()).at("/webhooks/0");
            if (wanted.test(webhook)) {
                return webhook;
            }
            Thread.sleep(200);
        }
    }

    private void receive(HttpExchange exchange) throws IOException {
        try (exchange) {
            JsonNode body = Json.MAPPER.readTree(exchange.getRequestBody());
            boolean takes = body.path("window_end").asLong() <= takesThrough && taken.add(body);
            exchange.sendResponseHeaders(takes ? 204 : 503, -1);
        }
    }
}
