package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.handler.ssl.OpenSsl;
import io.surety.client.ClientOptions;
import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import io.surety.client.Past;
import io.surety.client.Results;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.platform.Network;
import io.surety.platform.host.HostPlatform;
import io.surety.platform.host.PeerTls;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.server.access.ClusterSecrets;
import io.surety.server.access.NodeSecrets;
import io.surety.server.access.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AccessTest {
    private static final String RSA_SUITE = "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256";
    private static final String HOST = "127.0.0.1";

    private final FakeGateway gateway = new FakeGateway();
    private Path directory;
    private ClusterSecrets ours;
    private ClusterSecrets theirs;
    private Server server;
    private List<String> urls;

    @BeforeEach
    void start(@TempDir Path temporary) throws IOException {
        directory = temporary;
        ours = new ClusterSecrets(directory.resolve("ours"));
        theirs = new ClusterSecrets(directory.resolve("theirs"));
        theirs.provide(HOST);
        server = Server.start(gateway, NodeSecrets.read(ours.provide(HOST)).clients(), HOST, 0, 0, 0);
        gateway.nodes = List.of(HOST + ":" + server.ingestPort());
        urls = List.of("https://" + HOST + ":" + server.httpPort());
    }

    @AfterEach
    void stop() {
        server.close();
    }

    private Credentials as(Role role) throws IOException {
        return Credentials.read(ours.authorityFile(), ours.tokenFile(role));
    }

    private static String outcome(Executable call) throws Throwable {
        try {
            call.execute();
            return "ok";
        } catch (SuretyException e) {
            return e.code().wireName();
        }
    }

    /** Reads the status, posts, sends in binary, reads metrics, subscribes, and deletes. */
    private List<String> outcomes(Credentials credentials) throws Throwable {
        ClusterApi api = new ClusterApi(urls, credentials);
        return List.of(
                outcome(api::status),
                outcome(() -> api.post("/v1/streams/readings/readings", "text/csv", "ts,home,load\n1,2,3")),
                outcome(() -> {
                    try (SuretyClient client =
                            SuretyClient.connect(gateway.nodes, ClientOptions.DEFAULTS.withCredentials(credentials))) {
                        StreamWriter writer = client.writer("readings");
                        ReadingBatch batch = writer.newBatch();
                        batch.addRow();
                        assertThat(writer.send(batch).join().refused()).isZero();
                    }
                }),
                outcome(() -> api.get("/metrics")),
                outcome(() -> {
                    try (Results results = Results.of(urls, credentials, "t").open()) {
                        assertThat(results.next()).isPresent();
                    }
                }),
                outcome(() -> api.delete("/v1/tasks/t")));
    }

    @Test
    void eachTokenDoesItsOwnWorkOnly() throws Throwable {
        assertThat(outcomes(Credentials.read(ours.authorityFile(), theirs.tokenFile(Role.ADMIN))))
                .containsOnly("unauthorized");
        assertThat(outcomes(as(Role.READ))).containsExactly("ok", "forbidden", "forbidden", "ok", "ok", "forbidden");
        assertThat(gateway.saved).isEmpty();
        assertThat(outcomes(as(Role.INGEST))).containsExactly("ok", "ok", "ok", "forbidden", "forbidden", "forbidden");
        assertThat(gateway.calls).isEmpty();
        assertThat(outcomes(as(Role.ADMIN))).containsOnly("ok");
    }

    @Test
    void thePastNeedsTheReadToken() throws Throwable {
        for (Role role : List.of(Role.INGEST, Role.READ)) {
            Past.Builder past = Past.of(urls, as(role), "absent");
            assertThat(List.of(
                            outcome(() -> past.rows().close()),
                            outcome(() -> past.readings(Instant.EPOCH).close())))
                    .containsOnly(role == Role.READ ? "not_found" : "forbidden");
        }
    }

    @Test
    void aSenderMayTakeATicketForItsReadings() throws Throwable {
        assertThat(outcome(() -> takeTicket(Role.INGEST))).isEqualTo("ok");
        assertThat(outcome(() -> takeTicket(Role.READ))).isEqualTo("forbidden");
    }

    private void takeTicket(Role role) throws IOException, InterruptedException {
        assertThat(new ClusterApi(urls, as(role)).post("/v1/tickets", "text/plain", ""))
                .contains("\"ticket\"");
    }

    @Test
    void aSenderThatHalfClosesItsTlsGetsItsVerdicts() throws IOException {
        assumeTrue(OpenSsl.isAvailable());
        CompletableFuture<Void> judging = new CompletableFuture<>();
        gateway.beforeIngest = () -> judging;
        Credentials sender = as(Role.INGEST);
        try (var socket = sender.tls().orElseThrow().getSocketFactory().createSocket(HOST, server.httpPort())) {
            String request = "POST /v1/streams/readings/readings HTTP/1.1\r\nAuthorization: Bearer " + sender.token()
                    + "\r\nContent-Type: text/csv\r\nContent-Length: 18\r\n\r\nts,home,load\n1,2,3";
            socket.getOutputStream().write(request.getBytes(UTF_8));
            socket.shutdownOutput();
            var _ = judging.completeOnTimeout(null, 1, TimeUnit.SECONDS);
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("\"saved\":1");
        }
    }

    @Test
    void andSoDoesEachOfItsPipelinedRequests() throws IOException {
        Credentials sender = as(Role.INGEST);
        try (var socket = sender.tls().orElseThrow().getSocketFactory().createSocket(HOST, server.httpPort())) {
            socket.setSoTimeout(30_000);
            for (int request = 0; request < 20; request++) {
                String body = "ts,home,load\n1," + request + ",3" + "\n".repeat(3001 * request);
                socket.getOutputStream()
                        .write(("POST /v1/streams/readings/readings HTTP/1.1\r\nAuthorization: Bearer " + sender.token()
                                        + "\r\nContent-Type: text/csv\r\nContent-Length: " + body.length() + "\r\n\r\n"
                                        + body)
                                .getBytes(UTF_8));
            }
            socket.shutdownOutput();
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8).split("\"saved\":1", -1))
                    .hasSize(21);
        }
    }

    @Test
    void aReadTokenCannotTakeASendersPlaceOverMqtt() throws IOException {
        try (MqttClient sender = mqtt(Role.INGEST);
                MqttClient reader = mqtt(Role.READ)) {
            assertThat(reader.subscribe("rejections/#")).isZero();
            sender.publish(1, "streams/readings/csv", "ts,home,load\n1,2,3");
            assertThat(sender.readAck().reasonCode()).isZero();
        }
    }

    @Test
    void aDeviceIsReadThroughRecordsLongerThanAReadAndAChangeOfKeys() throws IOException {
        SSLSocket socket = mqttSocket();
        try (MqttClient sender = mqtt(Role.INGEST, socket)) {
            for (int id = 1; id <= 6; id++) {
                sender.publish(id, "streams/readings/csv", "ts,home,load\n" + (id + ",2,3\n").repeat(id * 700));
                assertThat(sender.readAck().messageId()).isEqualTo(id);
                if (id % 2 == 0) {
                    socket.startHandshake();
                }
            }
        }
        assertThat(gateway.saved).containsKeys(List.of(1000L, 2L), List.of(6000L, 2L));
    }

    @Test
    void noTokenCanTakeThePlaceOfASenderThatHasAnother() throws IOException {
        try (MqttClient sender = mqtt(Role.INGEST);
                MqttClient other = mqtt(Role.ADMIN)) {
            assertThat(other.subscribe("rejections/home")).isZero();
            sender.publish(1, "streams/readings/csv", "ts,home,load\n1,2,3");
            assertThat(sender.readAck().reasonCode()).isZero();
            mqtt(Role.INGEST).close();
            assertThat(sender.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SESSION_TAKEN_OVER);
        }
    }

    @Test
    void onlyAnAdministratorSeesThePayloadsOfForeignTopics() throws Exception {
        try (MqttClient sender = mqtt(Role.INGEST)) {
            sender.publish(0, MqttQoS.AT_MOST_ONCE, "bridge/info", "network key".getBytes(UTF_8));
            sender.publish(0, MqttQoS.AT_MOST_ONCE, "streams/readings/csv", "a bad reading".getBytes(UTF_8));
            ClusterApi admin = new ClusterApi(urls, as(Role.ADMIN));
            while (admin.get("/v1/refused").lines().count() < 2) {
                Thread.sleep(10);
            }
            assertThat(admin.get("/v1/refused")).contains("network key", "\"payload\":\"a bad reading");
            assertThat(new ClusterApi(urls, as(Role.READ)).get("/v1/refused"))
                    .contains("bridge/info", "\"payload_bytes\":11", "\"payload\":\"a bad reading")
                    .doesNotContain("network key");
        }
    }

    private SSLSocket mqttSocket() throws IOException {
        return (SSLSocket) as(Role.READ).tls().orElseThrow().getSocketFactory().createSocket(HOST, server.mqttPort());
    }

    private MqttClient mqtt(Role role) throws IOException {
        return mqtt(role, mqttSocket());
    }

    private MqttClient mqtt(Role role, SSLSocket socket) throws IOException {
        MqttClient client = new MqttClient(socket);
        client.send(MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.MQTT_5)
                .clientId("home")
                .password(as(role).token().getBytes(UTF_8))
                .build());
        assertThat(client.readConnAck()).isEqualTo(MqttConnectReturnCode.CONNECTION_ACCEPTED);
        return client;
    }

    @Test
    void aBrowserIsAskedForTheTokenAsAPassword() throws Exception {
        try (HttpClient http = HttpClient.newBuilder()
                .sslContext(as(Role.READ).tls().orElseThrow())
                .build()) {
            HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(urls.getFirst() + "/metrics"));
            HttpResponse<String> asked = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            assertThat(asked.statusCode()).isEqualTo(401);
            assertThat(asked.headers().allValues("WWW-Authenticate")).anyMatch(scheme -> scheme.startsWith("Basic"));
            request.header(
                    "Authorization",
                    "Basic "
                            + Base64.getEncoder()
                                    .encodeToString(("me:" + as(Role.READ).token()).getBytes(UTF_8)));
            assertThat(http.send(request.build(), HttpResponse.BodyHandlers.ofString())
                            .statusCode())
                    .isEqualTo(200);
        }
    }

    @Test
    void anyoneMayLearnWhetherANodeServesAndNothingMore() throws Exception {
        try (HttpClient http = HttpClient.newBuilder()
                .sslContext(as(Role.READ).tls().orElseThrow())
                .build()) {
            HttpRequest health = HttpRequest.newBuilder(URI.create(urls.getFirst() + "/health"))
                    .build();
            HttpResponse<String> reply = http.send(health, HttpResponse.BodyHandlers.ofString());
            assertThat(reply.statusCode()).isEqualTo(200);
            assertThat(reply.body()).isEqualTo("{\"serving\":true}\n");
            gateway.serving = false;
            while (reply.statusCode() == 200) {
                Thread.sleep(50);
                reply = http.send(health, HttpResponse.BodyHandlers.ofString());
            }
            assertThat(reply.statusCode()).isEqualTo(503);
            assertThat(reply.body()).doesNotContain("catching up");
        }
    }

    @Test
    void aSharedNameIsInEveryLaterCertificate() throws Exception {
        ours.share("localhost");
        assertThatThrownBy(() -> ours.provide(HOST)).hasMessageContaining("made without the name localhost");
        Path node = new ClusterSecrets(ours.directory()).provide("another.example");
        try (Server behind = Server.start(gateway, NodeSecrets.read(node).clients(), HOST, 0, 0, 0)) {
            assertThat(new ClusterApi(List.of("https://localhost:" + behind.httpPort()), as(Role.READ)).status())
                    .contains("serving");
            try (Socket socket =
                    as(Role.READ).tls().orElseThrow().getSocketFactory().createSocket(HOST, behind.httpPort())) {
                socket.getOutputStream().write("GET /health HTTP/1.0\r\nHost: another.example\r\n\r\n".getBytes(UTF_8));
                assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                        .contains(" 200 ");
            }
        }
        assertThatThrownBy(() -> ours.share("lb.example:443")).hasMessageContaining("is not a host name");
    }

    @Test
    void clientsAreShownACertificateFromYourOwnAuthority() throws Exception {
        Path node = ours.provide(HOST);
        Files.copy(theirs.provide(HOST).resolve("node.pem"), node.resolve("server.pem"));
        assertThatThrownBy(() -> NodeSecrets.read(node)).hasMessageContaining("server.key");
        Files.copy(node.resolve("node.key"), node.resolve("server.key"));
        assertThatThrownBy(() -> NodeSecrets.read(node)).hasMessageContaining("check that they are a pair");
        Files.delete(node.resolve("server.key"));
        Files.copy(theirs.provide(HOST).resolve("node.key"), node.resolve("server.key"));
        try (Server own = Server.start(gateway, NodeSecrets.read(node).clients(), HOST, 0, 0, 0)) {
            List<String> url = List.of("https://" + HOST + ":" + own.httpPort());
            assertThat(new ClusterApi(url, Credentials.read(theirs.authorityFile(), ours.tokenFile(Role.READ)))
                            .status())
                    .contains("serving");
            assertThatThrownBy(new ClusterApi(url, as(Role.READ))::status).hasMessageContaining("is not trusted");
        }
    }

    /** The kind of key that a client with these suites is shown. */
    private String keyShownTo(int port, String... suites) throws IOException {
        try (SSLSocket socket = (SSLSocket)
                as(Role.INGEST).tls().orElseThrow().getSocketFactory().createSocket(HOST, port)) {
            socket.setEnabledCipherSuites(suites);
            socket.startHandshake();
            return socket.getSession().getPeerCertificates()[0].getPublicKey().getAlgorithm();
        }
    }

    @Test
    void onlyAClientThatNeedsRsaIsShownIt() throws IOException {
        assertThat(keyShownTo(server.mqttPort(), RSA_SUITE)).isEqualTo("RSA");
        assertThat(keyShownTo(server.mqttPort(), RSA_SUITE, "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256"))
                .isEqualTo("EC");
    }

    @Test
    void aTokenGoesOnlyToANodeThatProvesItsName() throws IOException {
        Credentials suspicious = Credentials.read(theirs.authorityFile(), ours.tokenFile(Role.ADMIN));
        assertThatThrownBy(new ClusterApi(urls, suspicious)::status).hasMessageContaining("is not trusted");
        ClusterApi misnamed = new ClusterApi(List.of("https://localhost:" + server.httpPort()), as(Role.ADMIN));
        assertThatThrownBy(misnamed::status).hasMessageContaining("is not trusted");
        assertThatThrownBy(() -> misnamed.at(List.of("http://localhost:" + server.httpPort())))
                .hasMessageContaining("only to https");
    }

    @Test
    void secretsAreTheOwnersAloneAndAreNeverReplaced() throws IOException {
        String token = as(Role.ADMIN).token();
        Path key = ours.provide(HOST).resolve("node.key");
        String keyText = Files.readString(key);
        ours.provide("another.example");
        assertThat(ours.provide(HOST).resolve("node.key")).hasContent(keyText);
        assertThat(as(Role.ADMIN).token()).isEqualTo(token);
        assertThat(key.resolveSibling("tokens.sha256")).content().doesNotContain(token);
        try (Stream<Path> files = Files.walk(ours.directory())) {
            assertThat(files)
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .endsWith("------"));
        }
        Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> NodeSecrets.read(key.getParent())).hasMessageContaining("chmod 600");
    }

    /** A directory in a file's place stops the run there, as Ctrl-C would. */
    @ParameterizedTest
    @ValueSource(strings = {"read.token", "tokens.sha256", "ca.key", "nodes/h/tokens.sha256", "nodes/h/node.key"})
    void anInterruptedRunIsFinishedByTheNext(String stoppedAt, @TempDir Path directory) throws IOException {
        ClusterSecrets secrets = new ClusterSecrets(directory);
        if (stoppedAt.startsWith("nodes")) {
            secrets.provide("another.example");
        }
        Path obstacle = Files.createDirectories(directory.resolve(stoppedAt).resolve("obstacle"));
        assertThatThrownBy(() -> secrets.provide("h")).isInstanceOf(IOException.class);
        Files.delete(obstacle);
        Files.delete(directory.resolve(stoppedAt));
        String token = Files.readString(secrets.tokenFile(Role.values()[0]));

        Path node = secrets.provide("h");

        assertThat(NodeSecrets.read(node)).isNotNull();
        assertThat(secrets.tokenFile(Role.values()[0])).hasContent(token);
    }

    @Test
    void aNodeHearsOnlyPeersWithItsClustersCertificates() throws Exception {
        int port;
        try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = probe.getLocalPort();
        }
        Path foreign = theirs.provide(HOST);
        // The authority that clients trust has no say among peers.
        Files.copy(foreign.resolve("node.pem"), ours.provide(HOST).resolve("server.pem"));
        Files.copy(foreign.resolve("node.key"), ours.provide(HOST).resolve("server.key"));
        PeerTls member = NodeSecrets.read(ours.provide(HOST)).peers();
        PeerTls trustingStranger =
                PeerTls.read(ours.authorityFile(), foreign.resolve("node.pem"), foreign.resolve("node.key"));
        BlockingQueue<byte[]> heard = new LinkedBlockingQueue<>();
        try (HostPlatform node = platform("node", port, member);
                HostPlatform peer = platform("peer", 0, member);
                HostPlatform stranger = platform("stranger", 0, trustingStranger);
                HostPlatform plain = platform("plain", 0, null)) {
            node.network().listen((bytes, length) -> heard.add(Arrays.copyOf(bytes, length)));
            for (int round = 1; round <= 20; round++) {
                byte[] message = new byte[round * 50_000];
                for (HostPlatform sender : List.of(stranger, plain, peer)) {
                    sender.mainLoop()
                            .execute(() -> sender.network()
                                    .send(
                                            HOST + ":" + port,
                                            Network.Lane.BULK,
                                            sender == peer ? message : new byte[1]));
                }
                assertThat(heard.take()).hasSameSizeAs(message);
            }
        }
    }

    private HostPlatform platform(String name, int port, PeerTls tls) {
        return new HostPlatform(
                directory.resolve(name), new InetSocketAddress(InetAddress.getLoopbackAddress(), port), tls);
    }
}
