package io.surety.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.surety.api.Gateway;
import io.surety.cli.local.NodePorts;
import io.surety.client.ClientOptions;
import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import io.surety.client.Results;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.platform.HeapBudget;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.query.Json;
import io.surety.server.http.Compilers;
import io.surety.server.http.Endpoints;
import io.surety.server.http.Parsers;
import io.surety.server.request.Merger;
import io.surety.server.watch.MeteredGateway;
import io.surety.server.webhook.Receivers;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.eclipse.paho.client.mqttv3.MqttClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Issued tokens, through every port of a secured cluster of real processes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ScopedTokensTest {
    private static final int PORT = RealCluster.freePorts();
    private static final long START = 1_700_000_000;

    /** The neighbour's key and load. Nothing that the customer is told may have either. */
    private static final String[] NEIGHBOUR = {"987654321", "777.125"};

    private static final String SECOND = "FROM TUMBLE(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND)";
    private static final String MANIFEST = """
            streams:
              meters:
                columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: "DECIMAL(9,3)"}
                time: ts
                key: [home, plug]
                lateness: 1s
                clock: manual
                retain: 1h
                mqtt:
                  - {topic: "tele/{home}/{plug}"}
                  - {topic: "homes/987654321/{home}/{plug}"}
              hush_stream:
                columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
                time: ts
                key: [home]
                lateness: 1s
                mqtt:
                  - {topic: mapped}
            tables:
              homes:
                columns: {since: TIMESTAMP, home: BIGINT, feeder: BIGINT}
                time: since
                key: [home]
                lateness: 1s
                clock: manual
            tasks:
              bill_homes:
                sql: >
                  WITH own AS (SELECT window_end, home, SUM(load) AS total SECOND WHERE home <> 987654321 OR load > 0 GROUP BY window_end, home),
                  fleet AS (SELECT window_end, MAX(load) AS peak SECOND GROUP BY window_end)
                  SELECT home, total FROM own JOIN fleet ON own.window_end = fleet.window_end WHERE total <= 10 * peak
                contract: {quality: exact, ceiling: 6s}
              bill_plugs:
                sql: SELECT plug AS home, MAX(load) AS most SECOND GROUP BY window_end, plug
                contract: {quality: exact, ceiling: 6s}
              bill_fails:
                sql: SELECT home, 1 / (MAX(load) - 777.125) AS odd SECOND GROUP BY window_end, home
                contract: {quality: exact, ceiling: 6s}
              hush_task:
                sql: SELECT MAX(most) AS most FROM bill_plugs GROUP BY window_end
                contract: {quality: exact, ceiling: 6s}
            """.replace(" SECOND ", " " + SECOND + " ");

    private static final Map<String, String> SCOPES = Map.of(
            "nothing", "",
            "stranger", "'read': ['other*'], 'ingest': ['other*'], 'apply': ['other*']",
            "reader", "'read': ['bill_*', 'meters', 'homes']",
            "sender", "'ingest': ['met*s']",
            "team", "'read': ['meters', 'team_*'], 'apply': ['team_*', 'bill_plugs']",
            "customer", "'read': ['bill_*', 'meters', 'homes'], 'ingest': ['meters'], 'key': 17");

    private static final String ISSUED = "nothing stranger reader sender team customer";
    private static final String READERS = "reader customer read";

    /** A request, what it is answered with, and the tokens that may make it. All others get 403. */
    private record Call(String name, String query, String body, int status, String allowed) {
        Call(String name, String allowed) {
            this(name, "", "", 200, allowed);
        }
    }

    private static final Call ADMINS = new Call("meters", "");
    private static final Call OPEN = new Call("main.js", ISSUED + " ingest read");
    private static final Call NARROWED = new Call("", ISSUED + " read");

    private static final Map<String, Call> CALLS = Map.ofEntries(
            entry(
                    "POST /v1/streams/NAME/readings",
                    new Call("meters", "", "ts,home,plug,load\n1,17,1,1", 200, "sender customer ingest")),
            entry("GET /v1/streams/NAME/readings", new Call("meters", "?from=" + START, "", 200, READERS + " team")),
            entry("GET /v1/streams/NAME/rows", new Call("homes", READERS)),
            entry("GET /v1/tasks/NAME/results", new Call("bill_homes", "?limit=1", "", 200, READERS)),
            entry("GET /v1/tasks/NAME", new Call("bill_homes", READERS)),
            entry("GET /v1/tasks/NAME/top", new Call("bill_homes", READERS)),
            entry(
                    "POST /v1/query",
                    new Call(
                            "",
                            "",
                            query("SELECT COUNT(*) AS n " + SECOND + " GROUP BY window_end"),
                            200,
                            "reader team read")),
            entry(
                    "PUT /v1/streams/NAME/senders/NAME",
                    new Call("meters", "", "{\"through\": 1}", 200, "sender ingest")),
            entry("DELETE /v1/streams/NAME/senders/NAME", new Call("meters", "sender ingest")),
            entry("POST /v1/apply", new Call("", "?dry_run=true", task("team_a", "meters"), 200, "team")),
            entry("DELETE /v1/tasks/NAME", new Call("team_none", "", "", 404, "team")),
            entry("DELETE /v1/streams/NAME", new Call("team_none", "", "", 404, "team")),
            entry("POST /v1/tickets", new Call("", ISSUED + " ingest")),
            entry("GET /v1/status", OPEN),
            entry("GET /v1/time", NARROWED),
            entry("GET /v1/record", NARROWED),
            entry("GET /v1/manifest", NARROWED),
            entry("GET /metrics", NARROWED),
            entry("GET /health", OPEN),
            entry("GET /live", OPEN),
            entry("GET /", OPEN),
            entry("GET /dashboard/NAME", OPEN),
            entry("GET /v1/refused", new Call("", "read")),
            entry("GET /v1/upgrade", new Call("", "read")),
            entry("DELETE /v1/refused", ADMINS),
            entry("POST /v1/streams/NAME/clock", ADMINS),
            entry("POST /v1/streams/NAME/confirm", ADMINS),
            entry("DELETE /v1/webhooks/NAME", ADMINS),
            entry("POST /v1/tokens", ADMINS),
            entry("GET /v1/tokens", ADMINS),
            entry("DELETE /v1/tokens/NAME", ADMINS),
            entry("POST /v1/cluster", ADMINS),
            entry("POST /v1/survive", ADMINS),
            entry("POST /v1/upgrade/finalize", ADMINS),
            entry("POST /v1/backup/NAME", ADMINS),
            entry("POST /v1/nodes/NAME/drain", ADMINS),
            entry("DELETE /v1/nodes/NAME/drain", ADMINS),
            entry("DELETE /v1/nodes/NAME", ADMINS));

    private static final List<Process> NODES = new ArrayList<>();
    private static final Map<String, String> TOKENS = new TreeMap<>();
    private static SSLContext tls;
    private static HttpClient http;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    @BeforeAll
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    static void start() throws Exception {
        // On a busy machine the query process might get no time at the lowest priority.
        Path nice = Files.writeString(dir.resolve("nice"), "#!/bin/sh\nshift 2; exec \"$@\"\n");
        assertThat(nice.toFile().setExecutable(true)).isTrue();
        Process init = RealCluster.surety(dir, "init --single-machine --secrets s " + String.join(" ", urls()))
                .start();
        assertThat(init.inputReader(UTF_8).readLine()).contains("needs a copy");
        for (int node = 0; node < 3; node++) {
            NODES.add(startNode(node));
        }
        assertThat(init.waitFor()).isZero();
        for (String role : List.of("admin", "read", "ingest")) {
            TOKENS.put(
                    role, Files.readString(dir.resolve("s/" + role + ".token")).strip());
        }
        tls = Credentials.read(dir.resolve("s/ca.pem"), dir.resolve("s/read.token"))
                .tls()
                .orElseThrow();
        http = HttpClient.newBuilder()
                .sslContext(tls)
                .version(HttpClient.Version.HTTP_1_1)
                .build();
        ClusterApi admin = api("admin");
        admin.awaitServing();
        admin.apply(MANIFEST, false);
        admin.advanceClock("meters", START * 1000);
        admin.advanceClock("homes", START * 1000);
        admin.post(
                "/v1/streams/meters/readings",
                "text/csv",
                "ts,home,plug,load\n%1$d,17,1,1.5\n%1$d,987654321,17,777.125".formatted(START));
        admin.post(
                "/v1/streams/homes/readings",
                "text/csv",
                "since,home,feeder\n%1$d,17,1\n%1$d,987654321,2".formatted(START));
        admin.advanceClock("meters", (START + 2) * 1000);
        admin.advanceClock("homes", (START + 2) * 1000);
        assertThat(get("read", "/v1/tasks/bill_homes/results?limit=1"))
                .contains(NEIGHBOUR)
                .contains("\"peak\"");
        for (Map.Entry<String, String> scope : SCOPES.entrySet()) {
            issue(scope.getKey(), scope.getValue());
        }
    }

    @AfterAll
    static void stop() {
        NODES.forEach(node -> node.destroyForcibly().onExit().join());
    }

    private static Process startNode(int node) throws IOException {
        ProcessBuilder builder = RealCluster.securedNode(dir, PORT, node);
        builder.environment().merge("PATH", dir.toString(), (usual, first) -> first + ":" + usual);
        return builder.start();
    }

    private static List<String> urls() {
        return IntStream.range(0, 3)
                .mapToObj(node -> "https://127.0.0.1:" + (PORT + 10 * node))
                .toList();
    }

    private static Credentials as(String token) {
        return Credentials.of(tls, TOKENS.get(token));
    }

    private static ClusterApi api(String token) {
        return new ClusterApi(urls(), as(token)).withPatience(Duration.ofMinutes(3));
    }

    /** After an answer that was lost, the name is taken by a token that nobody has. */
    private static void issue(String name, String scope) throws Exception {
        String order = ("{'name': '" + name + "'" + (scope.isEmpty() ? "" : ", ") + scope + "}").replace('\'', '"');
        HttpResponse<String> reply = call(0, "admin", "POST", "/v1/tokens", order);
        while (reply.statusCode() == 409) {
            api("admin").delete("/v1/tokens/" + name);
            reply = call(0, "admin", "POST", "/v1/tokens", order);
        }
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        TOKENS.put(name, Json.MAPPER.readTree(reply.body()).path("token").asString());
    }

    private static HttpRequest request(int node, String token, String method, String path, String body) {
        return HttpRequest.newBuilder(URI.create(urls().get(node) + path))
                .header("Authorization", "Bearer " + TOKENS.get(token))
                .header("Content-Type", "text/csv")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
    }

    /** Asks again while a starved cluster is unavailable. */
    private static HttpResponse<String> call(int node, String token, String method, String path, String body)
            throws Exception {
        while (true) {
            try {
                HttpResponse<String> reply =
                        http.send(request(node, token, method, path, body), HttpResponse.BodyHandlers.ofString());
                if (reply.statusCode() != 503
                        && reply.statusCode() != 429
                        && !reply.body().contains("{\"error\":\"unavailable\"")) {
                    return reply;
                }
            } catch (IOException _) {
                // It is starting, or has closed the connection.
            }
            Thread.sleep(100);
        }
    }

    private static String get(String token, String path) throws Exception {
        return call(1, token, "GET", path, "").body();
    }

    private static String post(String token, String path, String body) throws Exception {
        return call(1, token, "POST", path, body).body();
    }

    private static String query(String sql) {
        return Json.MAPPER.writeValueAsString(Map.of("sql", sql, "from", START + 1, "until", START + 1));
    }

    private static String task(String name, String stream) {
        return "tasks: {%s: {sql: \"SELECT home, COUNT(*) AS n %s GROUP BY window_end, home\", contract: {quality: exact, ceiling: 6s}}}"
                .formatted(name, SECOND.replace("meters", stream));
    }

    @Test
    void everyCallIsListed() {
        Gateway unused = (Gateway) Proxy.newProxyInstance(
                Gateway.class.getClassLoader(), new Class<?>[] {Gateway.class}, (_, _, _) -> new HeapBudget(1 << 30));
        PrometheusRegistry registry = new PrometheusRegistry();
        MeteredGateway gateway = new MeteredGateway(unused, registry);
        try (ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor()) {
            assertThat(new Endpoints(
                                    gateway,
                                    new Merger(gateway, loop),
                                    registry,
                                    new Parsers(loop, loop),
                                    loop,
                                    new Compilers(loop, loop),
                                    Receivers.NONE)
                            .calls())
                    .as("say in CALLS who may make a new call")
                    .containsExactlyInAnyOrderElementsOf(CALLS.keySet());
        }
    }

    @Test
    void everyCallIsAnsweredOnlyForItsTokens() throws Exception {
        for (Map.Entry<String, Call> each : new TreeMap<>(CALLS).entrySet()) {
            String[] parts = each.getKey().split(" ", 2);
            Call call = each.getValue();
            for (String token : (ISSUED + " ingest read").split(" ", -1)) {
                HttpResponse<String> reply =
                        call(0, token, parts[0], parts[1].replace("NAME", call.name) + call.query, call.body);
                String what = each.getKey() + " as " + token + ": " + reply.body();
                assertThat(reply.statusCode())
                        .as(what)
                        .isEqualTo(List.of(call.allowed.split(" ", -1)).contains(token) ? call.status : 403);
                if (SCOPES.containsKey(token)) {
                    assertThat(reply.body()).as(what).doesNotContain("hush_");
                }
                if (List.of("customer", "nothing", "stranger").contains(token)) {
                    assertThat(reply.body()).as(what).doesNotContain(NEIGHBOUR);
                }
            }
        }
    }

    @Test
    void aCustomerSeesOnlyItsOwnRows() throws Exception {
        for (String rows : List.of("all", "changes")) {
            assertThat(get("customer", "/v1/tasks/bill_homes/results?limit=1&rows=" + rows))
                    .contains("\"rows\":[[17,1.500]]", "\"level\":\"exact\"")
                    .doesNotContain("globals", "peak", "slide_readings");
        }
        try (Results results =
                Results.of(urls(), as("customer"), "bill_homes").from(START + 1).open()) {
            assertThat(results.next().orElseThrow().json()).contains("[[17,1.500]]");
        }
        assertThat(get("customer", "/v1/streams/meters/readings?from=" + START).lines())
                .singleElement()
                .asString()
                .contains("1.5");
        assertThat(get("customer", "/v1/streams/homes/rows").lines())
                .singleElement()
                .asString()
                .contains("\"home\":17");
        for (String path : List.of(
                "tasks/bill_homes/results?",
                "tasks/bill_homes/top?",
                "streams/homes/rows?",
                "streams/meters/readings?from=1&")) {
            assertThat(get("customer", "/v1/" + path + "key=987654321")).contains("forbidden");
        }
        // Its first column is called home, and the neighbour has a plug 17.
        assertThat(get("customer", "/v1/tasks/bill_plugs/results?limit=1")).contains("not_found");
        for (String listing : List.of("/v1/status", "/v1/manifest", "/metrics")) {
            assertThat(get("customer", listing)).contains("bill_homes").doesNotContain("bill_plugs");
            assertThat(get("reader", listing)).contains("bill_homes", "bill_plugs");
        }
        String failing = "/v1/tasks/bill_fails/results?limit=1";
        assertThat(get("reader", failing)).contains("query_failed", "zero");
        assertThat(get("customer", failing))
                .contains("query_failed", "at window_end " + (START + 1))
                .doesNotContain("zero");
    }

    @Test
    void aKeyIsOnlyThatOfItsOwnStreams() throws Exception {
        issue("table", "'read': ['*'], 'ingest': ['*'], 'key': 17, 'key_of': ['homes']");

        assertThat(get("table", "/v1/streams/homes/rows")).contains("\"home\":17");
        assertThat(get("table", "/v1/streams/meters/readings?from=" + START + "&until=" + (START + 1)))
                .contains("forbidden");
        assertThat(get("table", "/v1/tasks/bill_homes/results?limit=1")).contains("not_found");
        assertThat(post("table", "/v1/streams/meters/readings", "ts,home,plug,load\n1,17,1,1"))
                .contains("forbidden");
        for (String listing : List.of("/v1/status", "/v1/manifest")) {
            assertThat(get("table", listing)).contains("homes").doesNotContain("meters", "bill_homes");
        }
        assertThat(get("admin", "/v1/tokens")).contains("\"key_of\":[\"homes\",\"meters\"]");
    }

    @Test
    void aTeamBuildsOnlyOnWhatItMayRead() throws Exception {
        assertThat(post("team", "/v1/apply", task("team_x", "hush_stream")).replace("hush_stream", "none_stream"))
                .contains("forbidden")
                .isEqualTo(post("team", "/v1/apply", task("team_x", "none_stream")));
        assertThat(post("team", "/v1/query", query("SELECT most FROM hush_task")))
                .contains("forbidden");
        assertThat(post("team", "/v1/query", query("SELECT nothing FROM hush_task")))
                .contains("forbidden");
        assertThat(post("team", "/v1/apply", task("bill_x", "meters"))).contains("forbidden");
        assertThat(post(
                        "team",
                        "/v1/apply",
                        task("team_x", "meters") + "\nwebhooks: {team_w: {task: team_x, receiver: r}}"))
                .contains("forbidden");
        String stream = "streams: {team_s: {columns: {ts: TIMESTAMP, k: BIGINT}, time: ts, key: [k], lateness: 1s%s}}";
        assertThat(post("team", "/v1/apply?dry_run=true", stream.formatted(""))).contains("created");
        assertThat(post("team", "/v1/apply", stream.formatted(", mqtt: [{topic: \"tele/{k}/+\"}]")))
                .contains("forbidden");
        assertThat(call(0, "team", "DELETE", "/v1/tasks/bill_plugs", "").body())
                .contains("conflict")
                .doesNotContain("hush");

        assertThat(api("team").apply(task("team_x", "meters"), false)).contains("created");
        api("team").deleteTask("team_x");
    }

    @Test
    void aCustomersReadingsForOtherKeysAreInvalid() throws Exception {
        for (int rows : List.of(2, 5_000)) {
            String body = IntStream.range(0, rows)
                    .mapToObj(row -> "%d,%d,%d,2\n".formatted(START + 3, 17 + row % 2, rows + row))
                    .collect(Collectors.joining("", "ts,home,plug,load\n", ""));
            JsonNode reply = Json.MAPPER.readTree(post("customer", "/v1/streams/meters/readings", body));
            assertThat(reply.path("refused").asInt()).isEqualTo(rows / 2);
            assertThat(reply.at("/rejections/0").toString()).contains("\"first\":2,\"last\":2", "invalid");
        }
        // A writer that has been taught the ids of its keys sends those from its second batch on.
        for (String token : List.of("sender", "customer")) {
            try (SuretyClient client = connect(token)) {
                StreamWriter writer = client.writer("meters");
                for (int round = 0; round < 4; round++) {
                    Verdicts verdicts = writer.send(homes(writer, START * 1000 + 4_000 + 10L * token.length() + round))
                            .get();
                    assertThat(verdicts.count(Verdict.INVALID)).isEqualTo(token.equals("sender") ? 0 : 999);
                    assertThat(verdicts.of(17).refused()).isFalse();
                }
                assertThatThrownBy(() -> client.writer("hush_stream")).hasMessageContaining("may send to hush_stream");
            }
        }
        assertThatThrownBy(() -> {
                    try (SuretyClient client = connect("reader")) {
                        client.writer("meters");
                    }
                })
                .hasMessageContaining("may send readings");
    }

    private static SuretyClient connect(String token) {
        return SuretyClient.connect(
                IntStream.range(0, 3)
                        .mapToObj(node -> "127.0.0.1:" + new NodePorts(PORT + 10 * node).ingest())
                        .toList(),
                ClientOptions.DEFAULTS.withCredentials(as(token)));
    }

    private static ReadingBatch homes(StreamWriter writer, long timeMs) {
        ReadingBatch batch = writer.newBatch();
        for (int home = 0; home < 1_000; home++) {
            int row = batch.addRow();
            batch.longs(0)[row] = timeMs;
            batch.longs(1)[row] = home;
        }
        return batch;
    }

    /** Connects again while a starved node closes the connection. */
    private static MqttClient device(String token) throws Exception {
        MqttConnectOptions options = new MqttConnectOptions();
        options.setSocketFactory(tls.getSocketFactory());
        options.setMqttVersion(MqttConnectOptions.MQTT_VERSION_3_1_1);
        options.setUserName("any");
        options.setPassword(TOKENS.get(token).toCharArray());
        while (true) {
            MqttClient client =
                    new MqttClient("ssl://127.0.0.1:" + new NodePorts(PORT).mqtt(), "meter", new MemoryPersistence());
            try {
                client.connect(options);
                return client;
            } catch (MqttException e) {
                client.close();
                if (e.getReasonCode() != MqttException.REASON_CODE_CONNECTION_LOST) {
                    throw e;
                }
            }
        }
    }

    private static void publish(String token, String topic, String payload) throws Exception {
        while (true) {
            MqttClient client = device(token);
            try {
                client.publish(topic, payload.getBytes(UTF_8), 1, false);
                client.disconnect();
                return;
            } catch (MqttException _) {
                // The node has asked for it again.
            }
        }
    }

    @Test
    void aDeviceSendsOnlyItsOwnReadings() throws Exception {
        publish("customer", "streams/meters/csv", "ts,home,plug,load\n%1$d,17,1,3\n%1$d,19,1,3".formatted(START + 5));
        publish("customer", "tele/987654321/1", "{\"ts\": %d, \"load\": 3}".formatted(START + 5));
        publish("customer", "mapped", "{\"ts\": 1, \"home\": 17, \"load\": 3}");
        assertThat(get("admin", "/v1/refused")).contains("the token is for another key", "no stream takes");
        // With another load, whatever was saved is a conflict.
        assertThat(post(
                        "ingest",
                        "/v1/streams/meters/readings",
                        "ts,home,plug,load\n%1$d,17,1,4\n%1$d,19,1,4\n%1$d,987654321,1,4".formatted(START + 5)))
                .contains("\"refused\":1", "\"first\":1,\"last\":1,\"reason\":\"conflict\"");

        MqttClient device = device("customer");
        assertThatThrownBy(() -> device.subscribe("rejections/#")).isInstanceOf(MqttException.class);
        assertThatThrownBy(() -> device.publish("streams/hush_stream/csv", new byte[1], 1, false))
                .isInstanceOf(MqttException.class);
        assertThatThrownBy(() -> device("reader")).hasMessageContaining("Not authorized");
    }

    private static Connection session(String token) throws Exception {
        String address =
                "jdbc:postgresql://127.0.0.1:%d/surety?sslmode=verify-full&sslResponseTimeout=120000&connectTimeout=120&sslrootcert=%s"
                        .formatted(new NodePorts(PORT).postgres(), dir.resolve("s/ca.pem"));
        return patiently(() -> DriverManager.getConnection(address, "any", TOKENS.get(token)));
    }

    private static String ask(Connection session, String sql) throws Exception {
        return patiently(() -> {
            try (ResultSet row = session.createStatement().executeQuery(sql)) {
                row.next();
                return row.getString(1);
            }
        });
    }

    private static <T> T patiently(Callable<T> call) throws Exception {
        while (true) {
            try {
                return call.call();
            } catch (SQLException failure) {
                if (!failure.getSQLState().matches("57P03|57014")) {
                    throw failure;
                }
                Thread.sleep(100);
            }
        }
    }

    @Test
    void eachSqlSessionHasItsOwnTablesAndRows() throws Exception {
        String tables =
                "select string_agg(table_name, ' ' order by table_name) from information_schema.tables where table_schema = 'public'";
        try (Connection whole = session("read");
                Connection customer = session("customer")) {
            assertThat(ask(whole, tables)).contains("hush_task");
            assertThat(ask(customer, tables)).isEqualTo("bill_fails bill_homes homes meters");
            for (String from : List.of(
                    "bill_homes",
                    "retained.bill_homes",
                    "homes",
                    "retained.meters",
                    "bill_homes where home in (17, 987654321)")) {
                assertThat(ask(whole, "select count(*) from " + from)).isEqualTo("2");
                assertThat(ask(customer, "select count(*) || ' ' || max(home) from " + from))
                        .isEqualTo("1 17");
            }
            assertThat(ask(customer, "select count(*) from bill_homes where home = 987654321"))
                    .isEqualTo("0");
            assertThatThrownBy(() -> ask(customer, "select * from hush_tas")).hasMessageNotContaining("hush_task");
            assertThatThrownBy(() -> ask(customer, "select * from bill_plugs")).isInstanceOf(SQLException.class);
        }
        assertThatThrownBy(() -> session("sender")).hasMessageContaining("may read");
    }

    @Test
    void aBadOrderMakesNoToken() throws Exception {
        for (String order : List.of(
                "{}",
                "[]",
                "{'name': 'a b'}",
                "{'name': 'x', 'reads': []}",
                "{'name': 'x', 'read': '*'}",
                "{'name': 'x', 'read': [1]}",
                "{'name': 'x', 'read': ['a.*']}",
                "{'name': 'x', 'key': null}",
                "{'name': 'x', 'key': ''}",
                "{'name': 'x', 'key': 1, 'read': ['*']}",
                "{'name': 'x', 'key': 1, 'key_of': ['met*']}",
                "{'name': 'x', 'key': 1, 'key_of': []}",
                "{'name': 'x', 'key_of': ['meters']}",
                "{'name': 'x', 'key': 1.5}",
                "{'name': 'x', 'key': 1, 'apply': ['*']}",
                "{'name': 'x', 'expires': 30}",
                "{'name': 'x', 'expires': '0s'}")) {
            assertThat(post("admin", "/v1/tokens", order.replace('\'', '"')))
                    .as(order)
                    .contains("bad_request");
        }
        assertThat(post("admin", "/v1/tokens", "{\"name\": \"reader\"}")).contains("conflict");
        assertThat(get("admin", "/v1/tokens")).contains("\"key\":17").doesNotContain("\"x\"", "surety_", "hash");
    }

    @Test
    void aTokenExpires() throws Exception {
        issue("brief", "'read': ['bill_*'], 'expires': '3s'");
        assertThat(get("brief", "/v1/tasks/bill_homes/results")).contains("unauthorized", "expired");
        assertThat(call(1, "brief", "GET", "/v1/status", "").statusCode()).isEqualTo(401);
        assertThat(get("admin", "/v1/tokens")).doesNotContain("brief");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aRevocationEndsAllThatIsOpenAndHoldsAtANodeThatMissedIt() throws Exception {
        String asAdmin = " --ca s/ca.pem --token-file s/admin.token --url " + urls().getFirst();
        issue("leaver", "'read': ['bill_*'], 'ingest': ['meters'], 'key': '17'");
        assertThat(call(2, "leaver", "GET", "/v1/manifest", "").statusCode()).isEqualTo(200);
        NODES.getLast().destroyForcibly().waitFor();

        MqttClient device = device("leaver");
        try (Connection session = session("leaver");
                SuretyClient client = connect("leaver");
                Results results = Results.of(urls(), as("leaver"), "bill_homes").open()) {
            StreamWriter writer = client.writer("meters");
            assertThat(writer.send(homes(writer, (START + 6) * 1000))
                            .get()
                            .of(17)
                            .refused())
                    .isFalse();
            assertThat(results.next()).isPresent();
            assertThat(ask(session, "select count(*) from bill_homes")).isEqualTo("1");

            api("admin").delete("/v1/tokens/leaver");
            assertThat(call(1, "leaver", "GET", "/v1/status", "").statusCode()).isEqualTo(401);
            assertThatThrownBy(
                            () -> writer.send(homes(writer, (START + 7) * 1000)).get())
                    .hasMessageContaining("revoked");
            assertThatThrownBy(results::next).hasMessageContaining("revoked");
            while (device.isConnected() || session.isValid(0)) {
                Thread.sleep(100);
            }
        }
        assertThatThrownBy(() -> device("leaver")).hasMessageContaining("Bad user name or password");
        assertThatThrownBy(() -> session("leaver")).hasMessageContaining("revoked");

        NODES.add(startNode(2));
        assertThat(call(2, "leaver", "GET", "/v1/manifest", "").statusCode()).isEqualTo(401);
        assertThat(call(2, "customer", "GET", "/v1/manifest", "").statusCode()).isEqualTo(200);
        assertThat(RealCluster.surety(dir, "token list" + asAdmin)
                        .start()
                        .inputReader(UTF_8)
                        .lines())
                .anyMatch(line -> line.matches("customer +bill_\\*,meters,homes +meters +- +17 +- +homes,meters"))
                .noneMatch(line -> line.contains("leaver"));
        assertThat(dir.resolve("0.log")).content().contains("Issued token").doesNotContain(TOKENS.values());
    }
}
