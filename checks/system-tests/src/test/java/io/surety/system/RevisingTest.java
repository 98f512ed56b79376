package io.surety.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.surety.cli.local.Layout;
import io.surety.cli.local.ProcessCluster;
import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import io.surety.client.Results;
import io.surety.platform.host.DirectoryLock;
import io.surety.query.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A live task is revised on real processes, whose controller then dies. Each revision's rows show its number. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RevisingTest {
    private static final String MANIFEST = """
        streams:
          readings: {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home], lateness: 1s, ahead: 10m}
        tasks:
          loads:
            sql: SELECT home, MAX(load) * %1$d AS most FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '%1$d' SECOND) WHERE home <> %1$d GROUP BY window_end, home
            contract: {ceiling: 5s}
            revision: %1$d
          total:
            sql: SELECT SUM(most) AS total FROM loads GROUP BY window_end
            contract: {ceiling: 5s}
        webhooks:
          paged: {task: loads, receiver: pager}
        """;

    private final List<JsonNode> posted = new CopyOnWriteArrayList<>();

    @Test
    void everyReaderCrossesTheSwitch(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        HttpServer receiver =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::receive);
        receiver.start();
        try (ProcessCluster cluster = new ProcessCluster(dir, new Layout(3, RealCluster.freePorts()), false, _ -> {})) {
            cluster.start();
            Files.setPosixFilePermissions(
                    Files.writeString(
                            dir.resolve("receivers.yaml"),
                            "pager: {url: 'http://127.0.0.1:"
                                    + receiver.getAddress().getPort() + "/'}"),
                    PosixFilePermissions.fromString("rw-------"));
            ClusterApi api = new ClusterApi(cluster.urls(), Credentials.NONE).withPatience(Duration.ofMinutes(3));
            api.apply(MANIFEST.formatted(1), false);
            long start = Instant.now().getEpochSecond() + 3;
            api.post(
                    "/v1/streams/readings/readings",
                    "text/csv",
                    LongStream.range(0, 400 * 3)
                            .mapToObj(row -> "%d,%d,1\n".formatted(start + row / 3, 1 + row % 3))
                            .collect(Collectors.joining("", "ts,home,load\n", "")));
            long from = awaitRows(cluster.urls());

            long first;
            try (Results results = Results.of(cluster.urls(), "loads")
                    .from(from)
                    .rows(Results.RowMode.CHANGES)
                    .open()) {
                Files.writeString(dir.resolve("m.yaml"), MANIFEST.formatted(2));
                Process dryRun = RealCluster.surety(
                                dir,
                                "apply --dry-run m.yaml --url " + cluster.urls().getFirst())
                        .start();
                assertThat(new String(dryRun.getInputStream().readAllBytes(), UTF_8))
                        .contains(" or later", "revision 2 takes over once it keeps up", "that of revision 1");
                assertThat(api.apply(MANIFEST.formatted(2), false)).contains("not_before");
                ProcessHandle controller = DirectoryLock.holder(dir.resolve(Json.MAPPER
                                .readTree(api.status())
                                .path("controller")
                                .asString()))
                        .orElseThrow();
                controller.destroyForcibly();
                first = follow(results, from);
            }

            assertThat(api.get("/v1/tasks/total/results?from=" + (first - 1) + "&until=" + first)
                            .lines()
                            .filter(line -> !line.isEmpty())
                            .map(line ->
                                    Json.MAPPER.readTree(line).at("/rows/0/0").asInt()))
                    .containsExactly(2, 4);
            while (posted.stream().noneMatch(body -> body.path("revision").asInt() == 2)) {
                Thread.sleep(100);
            }
            assertThat(posted.stream()
                            .filter(body -> body.path("revision").asInt() == 2)
                            .map(body -> body.path("window_end") + " " + body.path("rows")))
                    .containsOnly(first + " [[1,2],[3,2]]");
            JsonNode status = Json.MAPPER.readTree(api.status());
            assertThat(status.at("/tasks/0/revision").asInt()).isEqualTo(2);
            int port = URI.create(status.at("/node/url").asString()).getPort() + 4;
            try (Connection sql = DriverManager.getConnection(
                            "jdbc:postgresql://127.0.0.1:" + port + "/surety?user=reader&sslmode=disable");
                    ResultSet sum = sql.createStatement()
                            .executeQuery("select sum(most) from loads where window_end between '"
                                    + Instant.ofEpochSecond(first - 1) + "' and '" + Instant.ofEpochSecond(first + 1)
                                    + "'")) {
                assertThat(sum.next()).isTrue();
                assertThat(sum.getLong(1)).isEqualTo(2 + 4 + 4);
            }
        } finally {
            receiver.stop(0);
        }
    }

    private static long awaitRows(List<String> urls) throws InterruptedException {
        try (Results results = Results.of(urls, "loads").skipEmpty().open()) {
            return results.next().orElseThrow().windowEnd();
        }
    }

    /** Returns the second revision's first window_end. */
    private static long follow(Results results, long from) throws InterruptedException {
        Map<Integer, Integer> held = new HashMap<>();
        long first = Long.MAX_VALUE;
        for (long end = from; end - 3 < first; end++) {
            Results.Line line = results.next().orElseThrow();
            JsonNode result = Json.MAPPER.readTree(line.json());
            assertThat(line.windowEnd()).isEqualTo(end);
            if (line.whole()) {
                held.clear();
            }
            result.path("removed").forEach(key -> held.remove(key.get(0).asInt()));
            result.path("rows")
                    .forEach(row -> held.put(row.get(0).asInt(), row.get(1).asInt()));
            first = result.path("revision").asInt() == 2 ? Math.min(first, end) : first;
            assertThat(held).isEqualTo(end < first ? Map.of(2, 1, 3, 1) : Map.of(1, 2, 3, 2));
        }
        return first;
    }

    private void receive(HttpExchange exchange) throws IOException {
        try (exchange) {
            posted.add(Json.MAPPER.readTree(exchange.getRequestBody()));
            exchange.sendResponseHeaders(204, -1);
        }
    }
}
