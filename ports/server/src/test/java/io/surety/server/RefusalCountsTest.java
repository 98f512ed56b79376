package io.surety.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.Sighting;
import io.surety.protocol.SuretyException;
import io.surety.protocol.wire.Frame;
import io.surety.protocol.wire.Message;
import io.surety.server.access.Access;
import io.surety.server.webhook.Receivers;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RefusalCountsTest {
    private static final int BUDGET_BYTES = 1 << 20;

    private final FakeGateway gateway = new FakeGateway();
    private final Server server =
            Server.start(gateway, Access.OPEN, Receivers.NONE, "127.0.0.1", 0, 0, 0, 8 << 20, BUDGET_BYTES);
    private final HttpClient http = HttpClient.newHttpClient();

    @AfterEach
    void close() {
        http.shutdownNow();
        server.close();
    }

    @Test
    void rowsAreCountedWhetherAPartitionOrTheParserRefusedThem() throws Exception {
        post("readings/readings", "ts,home,load\n1,1,1\n1,1,2\n-1,2,1\n-1,3,1\n1,4,NaN\n");
        post("readings/readings", "ts,home,load\n" + "1,4,NaN\n".repeat(5000));
        assertThat(counted())
                .containsExactlyInAnyOrder(
                        "readings_total{reason=\"conflict\",stream=\"readings\"} 1.0",
                        "readings_total{reason=\"late\",stream=\"readings\"} 2.0",
                        "readings_total{reason=\"invalid\",stream=\"readings\"} 5001.0");
    }

    @Test
    void aRequestThatFailsWholeIsCountedOnce() throws Exception {
        assertThat(post("readings/readings?no_such=1", "")).isEqualTo(400);
        failWith(ErrorCode.OVERLOADED);
        assertThat(post("readings/readings", "ts,home,load\n1,1,1\n1,2,1\n1,3,1\n1,4,1\n"))
                .isEqualTo(429);
        failWith(ErrorCode.UNAVAILABLE);
        assertThat(post("readings/readings", "ts,home,load\n1,1,1\n")).isEqualTo(503);
        assertThat(post("readings/clock", "no readings")).isEqualTo(400);
        assertThat(counted())
                .containsExactlyInAnyOrder(
                        "requests_total{reason=\"bad_request\",stream=\"readings\"} 1.0",
                        "requests_total{reason=\"overloaded\",stream=\"readings\"} 1.0",
                        "requests_total{reason=\"unavailable\",stream=\"readings\"} 1.0");
    }

    @Test
    void binaryBatchesAreCountedEvenWhenTooLargeToRead() throws Exception {
        failWith(ErrorCode.UNAVAILABLE);
        sendBatch(7, 10);
        sendBatch(7, 2 * BUDGET_BYTES);
        assertThat(counted())
                .containsExactlyInAnyOrder(
                        "requests_total{reason=\"unavailable\",stream=\"readings\"} 1.0",
                        "requests_total{reason=\"overloaded\",stream=\"readings\"} 1.0");
    }

    @Test
    void sendersCannotAddSeries() throws Exception {
        int series = series().size();
        failWith(ErrorCode.NOT_FOUND);
        for (int i = 0; i < 10; i++) {
            post("other" + i + "/readings", "ts,home,load\n1,1,1\n");
            sendBatch(100 + i, 10);
        }
        assertThat(series()).hasSize(series);
        assertThat(counted()).containsExactly("requests_total{reason=\"not_found\",stream=\"\"} 20.0");
    }

    private void failWith(ErrorCode code) {
        gateway.beforeIngest = () -> CompletableFuture.failedFuture(new SuretyException(code, "as the test asks"));
    }

    private void sendBatch(long streamId, int bytes) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.ingestPort())) {
            socket.getOutputStream()
                    .write(new Frame(1, new Message.Ingest(streamId, 0, new byte[bytes], Sighting.NONE, false))
                            .encode());
            DataInputStream in = new DataInputStream(socket.getInputStream());
            Message reply;
            do {
                reply = Frame.decode(in.readNBytes(in.readInt())).message();
            } while (reply instanceof Message.Pong);
            assertThat(reply).isInstanceOf(Message.Failure.class);
        }
    }

    private int post(String path, String csv) throws Exception {
        return http.send(
                        request("/v1/streams/" + path)
                                .header("Content-Type", "text/csv")
                                .POST(HttpRequest.BodyPublishers.ofString(csv))
                                .build(),
                        HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }

    private List<String> counted() throws Exception {
        return series().stream().filter(line -> !line.endsWith(" 0.0")).toList();
    }

    private List<String> series() throws Exception {
        return http.send(request("/metrics").build(), HttpResponse.BodyHandlers.ofLines())
                .body()
                .filter(line -> line.startsWith("surety_refused_"))
                .map(line -> line.replace("surety_refused_", ""))
                .toList();
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.httpPort() + path))
                .version(HttpClient.Version.HTTP_1_1);
    }
}
