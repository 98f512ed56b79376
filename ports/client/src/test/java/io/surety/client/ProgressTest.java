package io.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.merge.MergedBatch;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ProgressTest {
    private static final long TOO_FAR = 9999;

    private final BlockingQueue<String> calls = new LinkedBlockingQueue<>();
    private final Outbox outbox = new Outbox(
            StreamRoute.even(7, OutboxTest.SCHEMA, List.of("a:1"), List.of("a:1")),
            ClientOptions.DEFAULTS,
            new Callbacks(Runnable::run));
    private final StreamWriter writer = new StreamWriter(7, OutboxTest.SCHEMA, outbox, () -> {});
    private HttpServer node;
    private ClusterApi cluster;

    /** The one that enrols; 0 for a node that knows of none, and -1 for one that no sender can give. */
    private volatile long stamp;

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", this::answer);
        node.start();
        cluster = new ClusterApi(List.of("http://127.0.0.1:" + node.getAddress().getPort()), Credentials.NONE);
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    private void answer(HttpExchange call) throws IOException {
        String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
        String through = body.replaceAll(",.*|\\D", "");
        boolean known = call.getRequestURI().getRawPath().equals("/v1/streams/s/senders/gate%207%2Fa");
        boolean accepted = known && !through.equals("" + TOO_FAR);
        String answer =
                stamp == 0 ? "{}" : "{\"enrolled\":" + body.endsWith(" " + stamp + "}") + ",\"stamp\":" + stamp + "}";
        byte[] reply = (accepted ? answer : "{\"error\":\"bad_request\",\"detail\":\"refused\"}").getBytes(UTF_8);
        calls.add((call.getRequestMethod() + " " + through).strip());
        call.sendResponseHeaders(accepted ? 200 : 400, reply.length);
        call.getResponseBody().write(reply);
        call.close();
    }

    private Progress enrol() throws InterruptedException {
        return Progress.enrol(cluster, "s", "gate 7/a");
    }

    private String nextCallOtherThan(String repeated) throws InterruptedException {
        String call = calls.take();
        while (call.equals(repeated)) {
            call = calls.take();
        }
        return call;
    }

    private MergedBatch send() {
        var _ = writer.sendRow(Instant.ofEpochSecond(1), 1);
        return outbox.take(0, true, true);
    }

    @Test
    void progressWaitsForEarlierVerdictsOnlyAndIsThenRepeated() throws Exception {
        try (Progress progress = enrol()) {
            MergedBatch earlier = send();
            CompletableFuture<Void> declared = progress.sentBefore(Instant.ofEpochMilli(5999), writer);
            var _ = send();
            assertThat(declared).isNotDone();
            assertThat(List.of(calls.take(), calls.take())).containsOnly("PUT 0");

            outbox.complete(earlier, Verdicts.allSaved(1), List.of());
            assertThat(nextCallOtherThan("PUT 0")).isEqualTo("PUT 5");
            progress.judgedBefore(Instant.ofEpochSecond(4));
            assertThat(calls.take()).isEqualTo("PUT 5");
        }
    }

    @Test
    void aFailedSendStopsItUntilAFlushHasReportedThat() throws Exception {
        try (Progress progress = enrol()) {
            outbox.fail(send(), SuretyException.unavailable("gave up"));
            assertThat(progress.sentBefore(Instant.ofEpochSecond(8), writer)).isCompletedExceptionally();
            assertThat(progress.sentBefore(Instant.ofEpochSecond(9), writer)).isCompletedExceptionally();
            assertThatThrownBy(writer::flush).hasMessageContaining("gave up");
            assertThat(progress.sentBefore(Instant.ofEpochSecond(7), writer)).isCompleted();
            assertThat(nextCallOtherThan("PUT 0")).isEqualTo("PUT 7");
        }
    }

    @Test
    void aTimeThatIsRefusedHidesNoLaterOne() throws Exception {
        try (Progress progress = enrol()) {
            progress.judgedBefore(Instant.ofEpochSecond(TOO_FAR));
            assertThat(nextCallOtherThan("PUT 0")).isEqualTo("PUT " + TOO_FAR);
            assertThat(calls.take()).isEqualTo("PUT 0");
            progress.judgedBefore(Instant.ofEpochSecond(5));
            assertThat(nextCallOtherThan("PUT 0")).isEqualTo("PUT 5");
        }
    }

    @Test
    void aSilentNodeIsPassedOver() throws Exception {
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Progress progress = Progress.enrolInBackground(
                        cluster.at(List.of(
                                "http://127.0.0.1:" + silent.getLocalPort(),
                                cluster.urls().getFirst())),
                        "s",
                        "gate 7/a")) {
            progress.judgedBefore(Instant.ofEpochSecond(5));
            assertThat(nextCallOtherThan("PUT 0")).isEqualTo("PUT 5");
        }
    }

    @Test
    void itIsEnrolledOnlyOnceItHasGivenTheNodesStamp() throws Exception {
        stamp = -1;
        assertThatThrownBy(() -> Progress.enrol(cluster.withPatience(Duration.ZERO), "s", "gate 7/a"))
                .isInstanceOf(SuretyException.class);
        stamp = 77;
        try (Progress progress = enrol()) {
            assertThat(progress.isEnrolled()).isTrue();
        }
    }

    @Test
    void leavingIsTheLastWord() throws Exception {
        enrol().leave();
        assertThat(List.copyOf(calls).getLast()).isEqualTo("DELETE");
        assertThatThrownBy(() -> Progress.enrol(cluster, "other", "x")).hasMessageContaining("refused");
    }
}
