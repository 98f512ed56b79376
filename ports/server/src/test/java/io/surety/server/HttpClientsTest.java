package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.server.access.Access;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The habits of ordinary clients and proxies. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpClientsTest {
    private static final String READINGS = "POST /v1/streams/readings/readings";
    private static final String CSV = "Content-Type: text/csv";

    private final FakeGateway gateway = new FakeGateway();

    @AutoClose
    private final Server server = Server.start(gateway, Access.OPEN, "127.0.0.1", 0, 0, 0);

    private Socket send(String text) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.httpPort());
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    private String getWithCookie(int bytes) throws IOException {
        return sendAndHalfClose("GET /v1/manifest HTTP/1.1\r\nCookie: " + "a".repeat(bytes) + "\r\n\r\n");
    }

    private String sendAndHalfClose(String text) throws IOException {
        try (Socket socket = send(text)) {
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static String post(String body) {
        return READINGS + " HTTP/1.1\r\n" + CSV + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }

    @Test
    void answersEveryWholeRequestOfAClientThatHalfCloses() throws IOException {
        gateway.beforeIngest = () -> new CompletableFuture<Void>().completeOnTimeout(null, 100, TimeUnit.MILLISECONDS);
        String request = post("ts,home,load\n1,1,1\n");
        assertThat(sendAndHalfClose(request)).contains("\"saved\":1");
        assertThat(sendAndHalfClose(
                        request + "GET /v1/tasks/t/results?until=100 HTTP/1.1\r\n\r\nGET /no HTTP/1.1\r\n\r\n"))
                .containsSubsequence("\"duplicate\":1", "window_end", " 404 ");
        assertThat(sendAndHalfClose("")).isEmpty();
    }

    @Test
    void savesNothingOfABodyThatAHalfCloseCutsShort() throws IOException {
        assertThat(sendAndHalfClose(post("ts,home,load\n1,1,1999").replace("999", "")))
                .isEmpty();
        assertThat(gateway.saved).isEmpty();
    }

    @Test
    void endsTheSubscriptionOfAClientThatLeavesWhileNoResultComes() throws Exception {
        gateway.newest = 100;
        try (Socket socket = send("GET /v1/tasks/t/results?from=100 HTTP/1.0\r\n\r\n")) {
            BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            assertThat(in.lines().anyMatch(line -> line.contains("window_end"))).isTrue();
        }
        gateway.subscriptionClosed.get();
    }

    @Test
    void tellsProxiesNotToHoldResultsBack() throws IOException {
        assertThat(sendAndHalfClose("GET /v1/tasks/t/results?until=100 HTTP/1.0\r\n\r\n"))
                .contains("x-accel-buffering: no");
    }

    @Test
    void takesASignInProxysHeadersUpToALimit() throws IOException {
        assertThat(getWithCookie(60_000)).contains(" 200 ");
        assertThat(getWithCookie(66_000)).contains(" 400 ", "larger than 65536");
    }
}
