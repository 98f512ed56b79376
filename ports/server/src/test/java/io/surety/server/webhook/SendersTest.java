package io.surety.server.webhook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.surety.api.Webhooks;
import io.surety.api.Webhooks.Cursor;
import io.surety.api.Webhooks.Missed;
import io.surety.api.Webhooks.Report;
import io.surety.query.Json;
import io.surety.server.access.ClusterSecrets;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Timeout(300)
class SendersTest {
    private static final Duration BRIEF = Duration.ofMillis(2);
    private static final Duration ENDLESS = Duration.ofMinutes(5);
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final List<JsonNode> received = new CopyOnWriteArrayList<>();
    private final Queue<Integer> statuses = new ConcurrentLinkedQueue<>();
    private HttpServer server;
    private Receivers receivers;
    private Senders senders;

    @TempDir
    Path dir;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(ANY_PORT, 0, "/", this::receive);
        server.start();
        receivers = new Receivers(dir.resolve(Receivers.FILE_NAME));
        declare("{url: 'http://HERE/hook', headers: {Authorization: s3cret}}");
    }

    @AfterEach
    void stop() {
        if (senders != null) {
            senders.close();
        }
        server.stop(0);
    }

    @Test
    void changesOfRowsOrOfStandingAreSentInOrder() throws InterruptedException {
        run("QCQWWQQFFQQC", 0, Cursor.before(0)).awaitEnd();
        assertThat(deliveries()).containsExactly("0 whole", "1", "3", "5", "7 query_failed", "9 whole", "11");
        assertThat(received)
                .allMatch(body -> body.get("id").equals(body.get("header"))
                        && body.path("token").asString().equals("s3cret"));
    }

    @Test
    void aStandbyGoesOnFromWhereASilentSenderWas() throws InterruptedException {
        ScriptedNode node = new ScriptedNode("CCCQC", 0, Cursor.before(0));
        node.standsBy = true;
        node.turns = windowEnd -> windowEnd < 2 ? Webhooks.Turn.SKIP : Webhooks.Turn.WAIT;
        senders = new Senders(node.gateway(), receivers, new Pace(BRIEF, BRIEF, ENDLESS, BRIEF));
        senders.start();
        assertThat(List.of(node.noted.take(), node.noted.take())).containsExactly(0L, 1L);
        assertThat(received).isEmpty();

        node.turns = _ -> Webhooks.Turn.SEND;
        assertThat(List.of(node.noted.take(), node.noted.take(), node.noted.take()))
                .containsExactly(2L, 3L, 4L);
        node.standsBy = false;
        node.awaitEnd();
        assertThat(deliveries()).containsExactly("2", "4");
    }

    @Test
    void soIsTheStartAndTheEndOfADoubt() throws InterruptedException {
        run("CDDQQC", 0, Cursor.before(0)).awaitEnd();
        assertThat(deliveries()).containsExactly("0 whole", "1", "3", "5");
    }

    @Test
    void noChangesBuildOnADeliveryThatMayHaveHadOtherRows() throws InterruptedException {
        run("CXXXQC", 0, after(1)).awaitEnd();
        assertThat(deliveries()).containsExactly("2 whole", "4", "5");
    }

    @Test
    void aDeliveryIsRepeatedUntilItIsTakenAndAnotherNodeRepeatsItAlike() throws InterruptedException {
        statuses.addAll(List.of(200, 500, 307, 404));
        assertThat(run("CCQC", 0, Cursor.before(0)).awaitEnd().cause()).isNull();
        senders.close();
        run("CCQC", 0, after(0)).awaitEnd();
        assertThat(deliveries()).containsExactly("0 whole", "1", "1", "1", "1", "3", "1", "3");
        assertThat(received.stream().distinct())
                .hasSize(3)
                .allMatch(body -> body.path("path").asString().equals("/hook"));
    }

    @Test
    void aNodeThatKeepsFailingHandsOnWithoutMovingTheCursor() throws InterruptedException {
        statuses.addAll(Collections.nCopies(Sender.MOST_FAILURES, 503));
        ScriptedNode node = run("CC", 0, after(0));
        assertThat(node.awaitReport(Report::handsOn)).isEqualTo(after(0).failing("the receiver answered 503"));
        assertThat(node.awaitEnd()).isEqualTo(after(1));
    }

    @Test
    void aFailureToReadEndsThoughNoResultComes() throws InterruptedException {
        ScriptedNode node = run("", 0, Cursor.before(0).failing(Sender.UNREADABLE + "the node was cut off"));
        assertThat(node.awaitReport(_ -> true)).isEqualTo(Cursor.before(0));
    }

    @Test
    void resultsThatExpiredAreNamedToTheReceiverAndInTheCursor() throws InterruptedException {
        assertThat(run("CCCCCQC", 5, after(1)).awaitEnd().missed()).isEqualTo(new Missed(2, 4));
        assertThat(deliveries()).containsExactly("5 whole {\"first\":2,\"last\":4}", "6");
    }

    @Test
    void nothingIsMissedIfOnlyTheCursorsOwnResultExpired() throws InterruptedException {
        assertThat(run("CCQC", 2, after(1)).awaitEnd().missed()).isNull();
        assertThat(deliveries()).containsExactly("2 whole", "3");
    }

    @Test
    void runsOfLikeResultsAreLeaptAndNotMissed() throws InterruptedException {
        assertThat(run("Q---QCF---Q", 0, Cursor.before(0)).awaitEnd().missed()).isNull();
        assertThat(deliveries()).containsExactly("0 whole", "5", "6 query_failed", "10 whole");
    }

    @Test
    void aChangeOfGlobalsIsSent() throws InterruptedException {
        run("QQGGQC", 0, Cursor.before(0)).awaitEnd();
        assertThat(deliveries()).containsExactly("0 whole", "2", "4", "5");
    }

    @Test
    void aChangedWebhookWaitsForTheAnswerToItsLastOldDelivery() throws Exception {
        BlockingQueue<HttpExchange> held = new LinkedBlockingQueue<>();
        server.createContext("/hook", held::add);
        ScriptedNode node = run("C", 0, Cursor.before(0));
        HttpExchange old = held.take();
        node.change();
        assertThat(held).isEmpty();
        receive(old);
        receive(held.take());
        assertThat(received).extracting(body -> body.path("generation").asInt()).containsExactly(2, 3);
    }

    @Test
    void aDeliveryIsLetGoWhenTheNodeNeedsItsHeap() throws InterruptedException {
        BlockingQueue<HttpExchange> held = new LinkedBlockingQueue<>();
        server.createContext("/hook", held::add);
        ScriptedNode node = run("C", 0, Cursor.before(0));
        held.take();
        node.dropped.complete(true);
        assertThat(node.awaitReport(report -> report.cursor().cause() != null).cause())
                .contains("needs the heap");
    }

    /** The receiver answers once on each connection, and leaves it open. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "HTTP/1.0 200 OK\r\nContent-Length: 0",
                "HTTP/1.1 204 No Content\r\nConnection: close\r\nContent-Length: 4",
                "HTTP/1.1 200 OK\r\nContent-Length: 14",
                "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked",
                "HTTP/1.1 200 OK\r\nContent-Length: 0"
            })
    void eachDeliveryHasAConnectionOfItsOwn(String reply) throws Exception {
        try (ServerSocket plain = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            plain.setSoTimeout(60_000);
            declare("{url: 'http://127.0.0.1:" + plain.getLocalPort() + "/'}");
            ScriptedNode node = run("CC", 0, Cursor.before(0));
            byte[] bytes = (reply + "\r\n\r\n").getBytes(StandardCharsets.UTF_8);
            try (Socket first = plain.accept()) {
                first.getOutputStream().write(bytes);
                try (Socket second = plain.accept()) {
                    second.getOutputStream().write(bytes);
                    assertThat(node.awaitEnd()).isEqualTo(after(1));
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Length: 2\r\nContent-Length: 2",
                "Content-Length: 2, 2",
                "Content-Length: 1",
                "Transfer-Encoding: identity\r\nContent-Length: 2",
                "Transfer-Encoding: gzip, chunked"
            })
    void aStatusCountsThoughItsBodyHasNoClearEnd(String headers) throws Exception {
        try (ServerSocket plain = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            declare("{url: 'http://127.0.0.1:" + plain.getLocalPort() + "/'}");
            ScriptedNode node = run("CC", 0, Cursor.before(0));
            plain.setSoTimeout(60_000);
            try (Socket first = plain.accept()) {
                byte[] reply = ("HTTP/1.1 200 OK\r\n" + headers + "\r\n\r\nok").getBytes(StandardCharsets.UTF_8);
                first.getOutputStream().write(reply);
                assertThat(node.awaitReport(_ -> true)).isEqualTo(after(0));
                // The rest of the body would pass for the next reply.
                plain.accept().close();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Length: 14\r\n\r\n{}",
                "Transfer-Encoding: chunked\r\n\r\n5\r\nok",
                "Transfer-Encoding: chunked\r\n\r\nok\r\n"
            })
    void aStatusCountsThoughItsBodyIsCutShort(String rest) throws Exception {
        try (ServerSocket plain = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            declare("{url: 'http://127.0.0.1:" + plain.getLocalPort() + "/'}");
            ScriptedNode node = run("C", 0, Cursor.before(0));
            plain.setSoTimeout(60_000);
            try (Socket only = plain.accept()) {
                only.getOutputStream().write(("HTTP/1.1 200 OK\r\n" + rest).getBytes(StandardCharsets.UTF_8));
                only.shutdownOutput();
                assertThat(node.awaitReport(_ -> true)).isEqualTo(after(0));
            }
        }
    }

    @Test
    void aReplyThatNeverComesTimesOut() {
        server.createContext("/hook", _ -> {});
        assertThatThrownBy(() -> post(Duration.ofMillis(200))).hasMessageContaining("did not answer in");
    }

    @Test
    void aRefusalCountsThoughItsBodyNeverEnds() {
        server.createContext("/hook", exchange -> {
            exchange.sendResponseHeaders(500, 0);
            exchange.getResponseBody().flush();
        });
        assertThatThrownBy(() -> post(ENDLESS)).hasMessageContaining("answered 500");
    }

    @Test
    void aCertificateMustBeTrustedAndNameItsHost() throws Exception {
        ClusterSecrets secrets = new ClusterSecrets(dir.resolve("secrets"));
        String trusting = "{url: 'https://HERE/s3cret', ca: secrets/ca.pem}";
        serveTls(secrets.provide("receiver.invalid"));
        declare(trusting);
        assertThatThrownBy(() -> post(ENDLESS)).hasMessageStartingWith("TLS");
        serveTls(secrets.provide("127.0.0.1"));
        declare("{url: 'https://HERE/s3cret'}");
        assertThatThrownBy(() -> post(ENDLESS)).hasMessageStartingWith("TLS");
        declare(trusting);
        post(ENDLESS);
        assertThat(received).hasSize(1);
    }

    /** Nothing is sent to any of these. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {url: "http://receiver.invalid/s3cret"}             | Use https
            {url: "https://me:s3cret@HERE/"}                    | Authorization header
            {url: "ftp://HERE/s3cret"}                          | url must be
            {url: "https://my_receiver.invalid/s3cret"}         | underscore
            {url: "https://HERE/s3cret x"}                      | must be escaped
            {url: "https://HERE/s3cret", header: x}             | its fields are
            {url: "https://HERE/", headers: {A: "s3cret\\nB"}}  | malformed
            {url: "https://HERE/", headers: {A: "s3creté"}}     | ASCII
            {url: "https://HERE/", headers: [s3cret]}           | names to text
            {url: "https://HERE/", ca: s3cret}                  | PEM
            {url: "https://HERE/s3cret                          | not valid YAML
            """)
    void aBadReceiverIsRefusedWithoutBeingQuoted(String entry, String reason) throws IOException {
        declare(entry);
        assertThatThrownBy(() -> receivers.find("pager"))
                .hasMessageContaining(reason)
                .hasMessageNotContaining("s3cret")
                .hasNoCause();
    }

    @Test
    void onlyAPrivateFileNamesReceivers() throws IOException {
        assertThatThrownBy(() -> Receivers.NONE.find("pager")).hasMessageContaining("--receivers");
        assertThatThrownBy(() -> receivers.find("other")).hasMessageContaining("has no receiver other");
        Files.setPosixFilePermissions(receivers.file(), PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> receivers.find("pager")).hasMessageContaining("chmod 600");
    }

    private ScriptedNode run(String script, int oldest, Cursor cursor) {
        ScriptedNode node = new ScriptedNode(script, oldest, cursor);
        senders = new Senders(node.gateway(), receivers, new Pace(BRIEF, BRIEF, ENDLESS, BRIEF));
        senders.start();
        return node;
    }

    private void post(Duration timeout) throws Undelivered, InterruptedException {
        try (Poster poster = new Poster(receivers.find("pager"))) {
            poster.post("id", new ByteArrayInputStream(new byte[] {'{', '}'}), 2, timeout, new CompletableFuture<>());
        }
    }

    private void declare(String entry) throws IOException {
        String text = "pager: "
                + entry.replace("HERE", "127.0.0.1:" + server.getAddress().getPort());
        Files.move(
                Files.writeString(Files.createTempFile(dir, "private", ""), text),
                receivers.file(),
                StandardCopyOption.ATOMIC_MOVE);
    }

    private void serveTls(Path secrets) throws IOException {
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forServer(
                        secrets.resolve("node.pem").toFile(),
                        secrets.resolve("node.key").toFile())
                .sslProvider(SslProvider.JDK)
                .build();
        HttpsServer secure = HttpsServer.create(ANY_PORT, 0, "/", this::receive);
        secure.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
        server.stop(0);
        server = secure;
        server.start();
    }

    private void receive(HttpExchange exchange) throws IOException {
        try (exchange) {
            received.add(((ObjectNode) Json.MAPPER.readTree(exchange.getRequestBody()))
                    .put("path", exchange.getRequestURI().getPath())
                    .put("header", exchange.getRequestHeaders().getFirst("Webhook-Id"))
                    .put("token", exchange.getRequestHeaders().getFirst("Authorization")));
            exchange.getResponseHeaders().add("Location", "/moved");
            exchange.sendResponseHeaders(Objects.requireNonNullElse(statuses.poll(), 204), -1);
        }
    }

    private List<String> deliveries() {
        return received.stream()
                .map(body -> (body.get("window_end")
                                + (body.get("whole").asBoolean() ? " whole " : " ")
                                + body.path("error").asString("")
                                + body.path("missed"))
                        .strip())
                .toList();
    }

    private static Cursor after(long windowEnd) {
        return new Cursor(windowEnd, true, null, null);
    }
}
