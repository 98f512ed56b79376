package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.apache.kafka.connect.storage.StringConverter;
import org.junit.jupiter.api.Test;

class SinkTaskTest {
    private static final String ISOLATION = "consumer.override.isolation.level";
    private static final String ON_THE_WORKER = "surety.worker.reads.committed";

    @Test
    void connectsToANodeWhoseStatusIsNot200() throws Exception {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        HttpServer http = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
        SuretySinkTask task = new SuretySinkTask();
        ExecutorService connect = Executors.newSingleThreadExecutor();
        try (ServerSocket ingest = new ServerSocket(0, 1, loopback)) {
            byte[] status = ("{\"node\":{\"ingest\":\"127.0.0.1:" + ingest.getLocalPort() + "\"},\"serving\":false}")
                    .getBytes(UTF_8);
            http.createContext("/v1/status", exchange -> {
                exchange.sendResponseHeaders(503, status.length);
                exchange.getResponseBody().write(status);
                exchange.close();
            });
            http.start();
            task.initialize(context());
            task.start(settings(Map.of(
                    "surety.urls", "http://127.0.0.1:" + http.getAddress().getPort(), ISOLATION, "read_committed")));
            var _ = connect.submit(() -> {
                while (!Thread.currentThread().isInterrupted()) {
                    try {
                        task.put(List.of());
                    } catch (RetriableException _) {
                        // Connect calls it again.
                    }
                }
            });
            ingest.setSoTimeout(60_000);
            try (Socket sink = ingest.accept()) {
                assertThat(sink.isConnected()).isTrue();
            }
        } finally {
            connect.shutdownNow();
            connect.close();
            task.stop();
            http.stop(0);
        }
    }

    @Test
    void settingsThatWouldReadAbortedRecordsAreRefused() {
        for (Map<String, String> unsafe : List.of(
                Map.<String, String>of(),
                Map.of(ISOLATION, "read_uncommitted"),
                Map.of(ISOLATION, "read_uncommitted", ON_THE_WORKER, "true"))) {
            assertThat(objectionsTo(settings(unsafe)))
                    .singleElement()
                    .asString()
                    .contains(ISOLATION + "=read_committed");
            // Connect does not check the settings that it has stored.
            SuretySinkTask task = new SuretySinkTask();
            task.initialize(context());
            assertThatThrownBy(() -> task.start(settings(unsafe))).hasMessageContaining(ISOLATION);
        }
        assertThat(objectionsTo(settings(Map.of(ISOLATION, "read_committed")))).isEmpty();
        assertThat(objectionsTo(settings(Map.of(ON_THE_WORKER, "true")))).isEmpty();
    }

    @Test
    void aConsumerWhoseCommitsCanOutliveItsMembershipIsRefused() throws Exception {
        try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Consumer<byte[], byte[]> classic = consumer(broker, "classic");
            Consumer<byte[], byte[]> newer = consumer(broker, "consumer");
            try {
                assertThat(new Offsets(classic).load()).isTrue();
                assertThatThrownBy(() -> new Offsets(newer)).hasMessageContaining("group.protocol=classic");
            } finally {
                List.of(classic, newer).forEach(each -> each.close(CloseOptions.timeout(Duration.ofMillis(100))));
            }
        }
    }

    private static Consumer<byte[], byte[]> consumer(ServerSocket broker, String protocol) {
        return new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers", "127.0.0.1:" + broker.getLocalPort(),
                        "group.id", "sink",
                        "group.protocol", protocol,
                        "enable.auto.commit", "false",
                        "enable.metrics.push", "false"),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer());
    }

    private static List<String> objectionsTo(Map<String, String> settings) {
        return new SuretySinkConnector()
                .validate(settings).configValues().stream()
                        .flatMap(value -> value.errorMessages().stream())
                        .toList();
    }

    private static Map<String, String> settings(Map<String, String> further) {
        Map<String, String> settings = new HashMap<>(Map.of(
                "surety.urls", "http://127.0.0.1:7400",
                "surety.stream", "s",
                "key.converter", StringConverter.class.getName(),
                "value.converter", StringConverter.class.getName(),
                "errors.tolerance", "all",
                "errors.log.enable", "true"));
        settings.putAll(further);
        return settings;
    }

    private static SinkTaskContext context() {
        ErrantRecordReporter reporter = (_, _) -> new CompletableFuture<>();
        return (SinkTaskContext) Proxy.newProxyInstance(
                SinkTaskContext.class.getClassLoader(),
                new Class<?>[] {SinkTaskContext.class},
                (_, method, _) -> method.getName().equals("errantRecordReporter") ? reporter : null);
    }
}
