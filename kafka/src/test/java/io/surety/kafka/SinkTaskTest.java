package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SinkTaskTest {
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
            task.start(Map.of(
                    "surety.urls", "http://127.0.0.1:" + http.getAddress().getPort(), "surety.stream", "s"));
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
    @ExpectedToFail(
            "Connect reads aborted transactions by default, and a plugin cannot change or see a worker's setting")
    void settingsThatWouldReadAbortedRecordsAreRefused() {
        Config checked = new SuretySinkConnector()
                .validate(Map.of(
                        "surety.urls", "http://127.0.0.1:7400",
                        "surety.stream", "s",
                        "errors.tolerance", "all",
                        "errors.log.enable", "true"));
        assertThat(checked.configValues())
                .anyMatch(value -> !value.errorMessages().isEmpty());
    }

    private static SinkTaskContext context() {
        ErrantRecordReporter reporter = (_, _) -> new CompletableFuture<>();
        return (SinkTaskContext) Proxy.newProxyInstance(
                SinkTaskContext.class.getClassLoader(),
                new Class<?>[] {SinkTaskContext.class},
                (_, method, _) -> method.getName().equals("errantRecordReporter") ? reporter : null);
    }
}
