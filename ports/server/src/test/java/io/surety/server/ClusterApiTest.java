package io.surety.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Ticket;
import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ExpiredTicket;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClusterApiTest {
    private static final String MANIFEST = "streams: {}";

    private final FakeCluster cluster = new FakeCluster(1 << 20);
    private final ClusterApi api = new ClusterApi(cluster.urls(), Credentials.NONE);
    private final List<Ticket> tickets = new CopyOnWriteArrayList<>();

    ClusterApiTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void everyCopyOfAChangeCarriesTheSameTicket() throws InterruptedException {
        refuseEveryOtherChange(ErrorCode.UNAVAILABLE);

        api.deleteStream("readings");
        api.deleteTask("total");
        api.advanceClock("readings", 1_000);
        api.drainNode("n4", true);
        api.confirmTable("homes");
        api.apply(MANIFEST, false);

        assertThat(tickets).hasSize(12);
        assertThat(tickets.stream().distinct()).hasSize(6);
    }

    @Test
    void aManifestThatWasOvertakenIsSentWithANewTicket() throws InterruptedException {
        refuseEveryOtherChange(ErrorCode.STALE_TICKET);

        api.apply(MANIFEST, false);

        assertThat(tickets).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void anExpiredTicketIsNeitherSentAgainNorRenewed() throws IOException, InterruptedException {
        cluster.gateways.forEach(gateway -> gateway.beforeChange = ticket -> {
            tickets.add(ticket);
            return failedFuture(ExpiredTicket.unavailable());
        });
        HttpRequest.Builder delete = HttpRequest.newBuilder(
                        URI.create(cluster.urls().getFirst() + "/v1/streams/readings"))
                .DELETE();
        try (HttpClient http = HttpClient.newHttpClient()) {
            assertThat(http.send(delete.build(), HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(503);
            delete.header("Surety-Ticket", "1.a");
            assertThat(http.send(delete.build(), HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(409);
        }
        tickets.clear();

        assertThatThrownBy(() -> api.deleteStream("readings"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        assertThat(tickets).hasSize(1);
    }

    @Test
    void theNodeRenewsTheTicketOfACallThatBroughtNone() throws IOException, InterruptedException {
        refuseEveryOtherChange(ErrorCode.STALE_TICKET);
        HttpRequest apply = HttpRequest.newBuilder(URI.create(cluster.urls().getFirst() + "/v1/apply"))
                .POST(HttpRequest.BodyPublishers.ofString(MANIFEST))
                .build();

        try (HttpClient http = HttpClient.newHttpClient()) {
            assertThat(http.send(apply, HttpResponse.BodyHandlers.ofString()).statusCode())
                    .isEqualTo(200);
        }

        assertThat(tickets).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void aTicketThatIsUsedForAnotherManifestMakesAnotherRequest() throws IOException, InterruptedException {
        refuseEveryOtherChange(ErrorCode.UNAVAILABLE);

        try (HttpClient http = HttpClient.newHttpClient()) {
            for (String manifest : List.of(MANIFEST, MANIFEST, "tasks: {}")) {
                HttpRequest apply = HttpRequest.newBuilder(
                                URI.create(cluster.urls().getFirst() + "/v1/apply"))
                        .header("Surety-Ticket", "1.a")
                        .POST(HttpRequest.BodyPublishers.ofString(manifest))
                        .build();
                http.send(apply, HttpResponse.BodyHandlers.discarding());
            }
        }

        assertThat(tickets.get(1)).isEqualTo(tickets.get(0)).isNotEqualTo(tickets.get(2));
    }

    @Test
    void aNodeThatGoesSilentInMidReplyIsGivenUp() throws IOException, InterruptedException {
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> {
                try (Socket socket = silent.accept()) {
                    socket.getOutputStream()
                            .write("HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n{".getBytes(StandardCharsets.UTF_8));
                    socket.getInputStream().readAllBytes();
                } catch (IOException _) {
                    // The client has gone.
                }
            });

            String view = api.at(List.of(
                            "http://127.0.0.1:" + silent.getLocalPort(),
                            cluster.urls().getFirst()))
                    .view();

            assertThat(view).contains("\"serving\":true");
        }
    }

    /** The silent node is not waited for: its call would take 5 s to fail, and only then would the others be asked. */
    @Test
    void aNodeThatServesIsFoundPastOneThatIsSilentAndOneThatDoesNot() throws IOException, InterruptedException {
        cluster.gateways.getFirst().serving = false;
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            List<String> urls = List.of(
                    "http://127.0.0.1:" + silent.getLocalPort(),
                    cluster.urls().get(0),
                    cluster.urls().get(1));
            var _ = api.view();
            long startNs = System.nanoTime();

            assertThat(api.at(urls).viewsUntilOneServes().getFirst().url()).isEqualTo(urls.getLast());
            assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(Duration.ofSeconds(5));
        }
    }

    @Test
    void aRemovalIsNotDeniedAfterAnAttemptOfUnknownOutcome() {
        refuseRemovals(ErrorCode.UNAVAILABLE, ErrorCode.CONFLICT);

        assertThatThrownBy(() -> api.removeNode("n3"))
                .hasMessageStartingWith("node n3 may or may not have been removed")
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @Test
    void aNodeThatIsDownLeavesARemovalsRefusalFinal() throws IOException {
        refuseRemovals(ErrorCode.CONFLICT);
        int port;
        try (ServerSocket closed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = closed.getLocalPort();
        }
        ClusterApi downFirst =
                api.at(List.of("http://127.0.0.1:" + port, cluster.urls().getFirst()));

        assertThatThrownBy(() -> downFirst.removeNode("n3")).hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    }

    private void refuseRemovals(ErrorCode... codes) {
        Queue<ErrorCode> left = new ConcurrentLinkedQueue<>(List.of(codes));
        cluster.gateways.forEach(
                gateway -> gateway.beforeRemoval = () -> failedFuture(new SuretyException(left.remove(), "not now")));
    }

    private void refuseEveryOtherChange(ErrorCode code) {
        cluster.gateways.forEach(gateway -> gateway.beforeChange = ticket -> {
            tickets.add(ticket);
            return tickets.size() % 2 == 1 ? failedFuture(new SuretyException(code, "not now")) : completedFuture(null);
        });
    }

    /** These names have one {@code String.hashCode}. */
    @Test
    void aTicketTellsApartCallsThatHashAlike() throws IOException, InterruptedException {
        refuseEveryOtherChange(ErrorCode.UNAVAILABLE);

        try (HttpClient http = HttpClient.newHttpClient()) {
            for (String stream : List.of("feeder_an", "feeder_c0")) {
                URI uri = URI.create(cluster.urls().getFirst() + "/v1/streams/" + stream);
                http.send(
                        HttpRequest.newBuilder(uri)
                                .header("Surety-Ticket", "1.a")
                                .DELETE()
                                .build(),
                        HttpResponse.BodyHandlers.discarding());
            }
        }

        assertThat(tickets).hasSize(2).doesNotHaveDuplicates();
    }
}
