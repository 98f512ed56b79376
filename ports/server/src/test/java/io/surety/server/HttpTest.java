package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.api.Waited;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.server.access.Access;
import io.surety.server.webhook.Receivers;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpTest {
    private static final String READINGS = "POST /v1/streams/readings/readings";
    private static final String CSV = "Content-Type: text/csv";

    private final FakeGateway gateway = new FakeGateway();
    private final Server server =
            Server.start(gateway, Access.OPEN, Receivers.NONE, "127.0.0.1", 0, 0, 0, 8 << 20, 1 << 20);

    @AfterEach
    void close() {
        server.close();
    }

    private Socket send(String text) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.httpPort());
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    private static String rest(Socket socket) throws IOException {
        try (socket) {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private String call(String target, String body, String... headers) throws IOException {
        return call(target, body.getBytes(UTF_8), headers);
    }

    private String call(String target, byte[] body, String... headers) throws IOException {
        Socket socket = send(target + " HTTP/1.0\r\nContent-Length: " + body.length + "\r\n"
                + String.join("\r\n", headers) + (headers.length > 0 ? "\r\n\r\n" : "\r\n"));
        socket.getOutputStream().write(body);
        return rest(socket);
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    @Test
    void reportsItsCpuTimeToPrometheus() throws IOException {
        assertThat(call("GET /metrics", "")).contains(" 200 ", "text/plain", "\nprocess_cpu_seconds_total ");
    }

    @Test
    void answersHeadAsGetWithNoBody() throws Exception {
        String length = "content-length: "
                + call("GET /v1/manifest", "").split("\r\n\r\n", 2)[1].length();
        String[] replies = rest(send("HEAD %s HTTP/1.1\r\n\r\n"
                        .repeat(3)
                        .formatted("/v1/manifest", "/v1/tasks/t/results", "/v1/apply")))
                .split("\r\n\r\n", -1);
        assertThat(replies).hasSize(4).endsWith("");
        assertThat(replies[0]).startsWith("HTTP/1.1 200").contains(length);
        assertThat(replies[1]).startsWith("HTTP/1.1 200").contains("x-ndjson");
        assertThat(replies[2]).startsWith("HTTP/1.1 405");
        gateway.subscriptionClosed.get();
        assertThat(call("PUT /v1/manifest", "")).contains("allow: GET, HEAD");
    }

    @Test
    void givesEveryRowAVerdict() throws IOException {
        assertThat(call(READINGS, "ts,home,load\n1,1,1\n1,1,1\n\n-1,2,1\n-1,3,1\n1,4,NaN\n1,1,2\n", CSV))
                .contains(" 200 ")
                .endsWith("""
                {"saved":1,"duplicate":1,"refused":4,"rejections":[{"first":3,"last":4,"reason":"late","detail":"closed"},\
                {"first":5,"last":5,"reason":"invalid","detail":"column load: 'NaN' is not a number"},\
                {"first":6,"last":6,"reason":"conflict","detail":"seen"}]}
                """);
        assertThat(call(
                        READINGS,
                        gzip("{\"ts\":2,\"home\":1,\"load\":1}"),
                        "Content-Type: application/x-ndjson",
                        "Content-Encoding: gzip"))
                .contains("\"saved\":1");
        assertThat(call(READINGS + "?separator=;&decimal_comma&set=home=9", "ts;load\n1;2,5", CSV))
                .contains("\"saved\":1");
        assertThat(gateway.saved).containsEntry(List.of(1000L, 9L), 2500L);
    }

    @Test
    void readsEveryGzipMemberOrSaysThatItCannot() throws IOException {
        byte[] first = gzip("ts,home,load\n1,1,1\n");
        ByteArrayOutputStream members = new ByteArrayOutputStream();
        members.write(first);
        members.write(gzip("1,2,1\n"));
        byte[] both = members.toByteArray();
        // The code for macOS, which zlib writes and the RFC does not list.
        both[9] = 19;
        assertThat(call(READINGS, both, CSV, "Content-Encoding: gzip")).contains(" 200 ", "\"saved\":2");
        for (int kept = first.length + 1; kept < both.length; kept++) {
            assertThat(call(READINGS, Arrays.copyOf(both, kept), CSV, "Content-Encoding: gzip"))
                    .contains(" 400 ", "gzip");
        }
        both[first.length] ^= 1;
        assertThat(call(READINGS, both, CSV, "Content-Encoding: gzip")).contains(" 400 ", "gzip");
    }

    @Test
    void aGzippedFileNeedsNoHeader() throws IOException {
        assertThat(call(READINGS, gzip("ts,home,load\n1,1,1\n"), CSV)).contains("\"saved\":1");
    }

    @Test
    void aDoubtIsSettledByTheWholeBodyOrByAnOption() throws IOException {
        assertThat(call(READINGS, gzip("ts\thome\tload\n1\t1\t1.500\n1\t2\t950\n"), CSV))
                .contains("\"saved\":1", "\"first\":1,\"last\":1", "option decimal-comma");
        String quoted = "ts,home,load,note\n1,3,1,\"x\n1,4,1,5\"\n";
        assertThat(call(READINGS, quoted, CSV)).contains("\"refused\":2", "lines 2 to 3", "option quotes");
        assertThat(call(READINGS + "?quotes=text", quoted, CSV)).contains("\"saved\":1", "\"refused\":0");
    }

    @Test
    void aBodyWithNoLineEndsIsNotSkippedAsATitle() throws IOException {
        assertThat(call(READINGS + "?skip=1&columns=ts,home,load", "a,b,c1,1,1", CSV))
                .contains(" 400 ", "--data-binary");
    }

    @Test
    void aSealClosesOnlyWholeSeconds() throws IOException {
        String clock = "POST /v1/streams/readings/clock";
        assertThat(call(clock, "{\"seal\": 1800000000.9}")).contains("\"closed\":1800000000");
        for (String bad : List.of(
                "{\"seal\": 1800000000000}", "{\"seal\": \"1\"}", "{\"seal\": 1, \"close\": 1}", "{\"load\": 1}")) {
            assertThat(call(clock, bad)).contains(" 400 ");
        }
    }

    @Test
    void theEarlierRowWinsAcrossBatches() throws IOException {
        AtomicInteger calls = new AtomicInteger();
        gateway.beforeIngest = () -> new CompletableFuture<Void>()
                .completeOnTimeout(null, calls.getAndIncrement() == 0 ? 200 : 0, TimeUnit.MILLISECONDS);
        assertThat(call(READINGS, "ts,home,load\n" + "1,1,1\n".repeat(ReadingBatch.MAX_ROWS) + "1,1,2\n", CSV))
                .contains("\"first\":131073,\"last\":131073,\"reason\":\"conflict\"");
    }

    /** A wait inside the node, in which the stream's clock moves on by a second. */
    private CompletableFuture<Void> holdUp() {
        return CompletableFuture.runAsync(
                () -> gateway.horizonMs = 2000, CompletableFuture.delayedExecutor(600, TimeUnit.MILLISECONDS));
    }

    private String sendWithHeldUpLastRows(String rows) throws IOException {
        gateway.horizonMs = 1000;
        gateway.beforeIngest = () -> gateway.horizonMs == 1000 ? holdUp() : CompletableFuture.completedFuture(null);
        return call(READINGS, "ts,home,load\n" + "0,1,1\n".repeat(ReadingBatch.MAX_ROWS) + rows, CSV);
    }

    /** Meanwhile the sender may have been told `future` by another node. */
    @Test
    void aRequestThatWaitedNeverSavesARowThatWasAheadWhenItArrived() throws IOException {
        gateway.horizonMs = 1000;
        gateway.beforeRoute = this::holdUp;
        assertThat(call(READINGS, "ts,home,load\n2,1,1\n", CSV)).contains(" 503 ");
        assertThat(gateway.saved).isEmpty();
        gateway.horizonMs = 1000;
        assertThat(call(READINGS, "ts,home,load\n1,1,1\n", CSV)).contains("\"saved\":1");
    }

    /** A `future` that the node gave by itself would be unknown to the partition, which could then save a held-up copy. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastRowsOfALargeRequestReachThePartitionWithTheClockAtItsArrival(boolean wallClock) throws IOException {
        gateway.wallClock = wallClock;
        assertThat(sendWithHeldUpLastRows("3,1,1\n1,1,1\n"))
                .contains(" 200 ", "\"refused\":1", "\"first\":131073,\"last\":131073,\"reason\":\"future\"");
        Waited.InNode waited = (Waited.InNode) gateway.waits.iterator().next();
        assertThat(waited.whole()).isTrue();
        assertThat(waited.since().clockMs(7)).isEqualTo(gateway.streams().clockMs(7) - 1000);
        assertThat(call("GET /metrics", "")).contains("surety_readings_total{verdict=\"future\"} 1");
    }

    @Test
    void aSenderDeclaresItsProgressAndLeaves() throws IOException {
        String path = " /v1/streams/readings/senders/sink%2Fa+b";
        assertThat(call("PUT" + path, "{\"through\": 17.9}"))
                .contains(" 200 ", "{\"sender\":\"sink/a+b\",\"through\":17}");
        for (String bad : List.of("", "{}", "{\"through\": \"17\"}", "{\"through\": 1800000000000}")) {
            assertThat(call("PUT" + path, bad)).contains(" 400 ", "through");
        }
        assertThat(call("DELETE" + path, "")).contains(" 200 ");
        assertThat(gateway.calls).containsExactly("declare readings sink/a+b 17", "dismiss readings sink/a+b");
    }

    @Test
    void aRowThatIsSentBackIsSavedByItsSendersNextTry() throws IOException {
        gateway.onceFuture.add(List.of(1000L, 1L));
        assertThat(call(READINGS, "ts,home,load\n1,1,1\n", CSV)).contains(" 503 ", "retry-after: 1");
        assertThat(call("GET /metrics", "")).contains("surety_readings_total{verdict=\"saved\"} 0");
        assertThat(call(READINGS, "ts,home,load\n1,1,1\n", CSV)).contains("\"saved\":1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "?stream=readings"})
    void aTicketDatesARequestByTheClockWhenItWasTaken(String query) throws IOException {
        gateway.horizonMs = 1000;
        Waited taken = new Waited.SinceTicket(gateway.streams().sighting(7));
        String ticket = "Surety-Ticket: "
                + call("POST /v1/tickets" + query, "").replaceAll("(?s).*\"ticket\":\"(.*)\".*", "$1");
        gateway.horizonMs = 9000;

        assertThat(call(READINGS, "ts,home,load\n1,1,1\n", CSV, ticket)).contains("\"saved\":1");
        assertThat(gateway.waits).containsExactly(taken);
        assertThat(call("DELETE /v1/tasks/t", "", ticket)).contains(" 200 ");
        assertThat(call(READINGS, "ts,home,load\n1,2,1\n", CSV, ticket + "!")).contains(" 400 ", "ticket");
        assertThat(call("POST /v1/tickets?stream=other", "")).contains(" 404 ");
    }

    @Test
    void aLargeRequestLeavesToThePartitionWhatALongerAheadMayHaveSaved() throws IOException {
        gateway.saved.put(List.of(900_000L, 1L), 1_000L);
        assertThat(sendWithHeldUpLastRows("900,1,1\n")).contains(" 200 ", "\"refused\":0");
    }

    /** A request that is held up for long has rules of its own, so this asks for one that is not. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5_000})
    void aRequestWithARowThatIsAheadTellsTheClusterWhenItArrived(int otherRows) throws IOException {
        gateway.horizonMs = 1000;
        String rows = "ts,home,load\n" + "0,1,1\n".repeat(otherRows);
        call(READINGS, rows + "1,1,1\n", CSV);
        assertThat(gateway.waits).isEmpty();
        for (int tries = 0; tries < 50 && gateway.waits.isEmpty(); tries++) {
            call(READINGS, rows + "2,1,1\n", CSV);
        }
        assertThat(gateway.waits).singleElement().matches(waited -> ((Waited.InNode) waited).whole() == otherRows > 0);
    }

    @Test
    void anUnknownOutcomeAsksForAResend() throws IOException {
        AtomicInteger calls = new AtomicInteger();
        gateway.beforeIngest = () -> calls.getAndIncrement() == 1
                ? CompletableFuture.failedFuture(SuretyException.unavailable("no quorum"))
                : CompletableFuture.completedFuture(null);
        assertThat(call(READINGS, "ts,home,load\n1,1,1\n1,2,1\n1,3,1\n1,4,1\n1,5,1\n1,6,1\n", CSV))
                .contains(" 503 ", "retry-after: 1", "{\"error\":\"unavailable\",\"detail\":\"no quorum\"}");
    }

    @Test
    void refusesBodiesPastItsLimitsAndRecovers() throws IOException {
        assertThat(rest(send(READINGS + " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 99999999\r\n\r\n")))
                .startsWith("HTTP/1.1 413");
        assertThat(call("POST /v1/apply", gzip(" ".repeat(5 << 20)), "Content-Encoding: gzip"))
                .contains(" 413 ");
        assertThat(call("POST /v1/apply", gzip(" ".repeat((4 << 20) + 1)), "Content-Encoding: gzip"))
                .contains(" 413 ", "after inflating");
        assertThat(call("POST /v1/apply", gzip(" ".repeat(4 << 20)), "Content-Encoding: gzip"))
                .contains("a manifest may have");
        assertThat(call(READINGS, gzip("ts,home,load\n1,9,1" + "\n".repeat(64 << 20)), CSV, "Content-Encoding: gzip"))
                .contains(" 413 ");
        assertThat(call(READINGS, "\n".repeat(9 << 20), CSV)).contains(" 413 ", "in parts");
        assertThat(call(READINGS, "plain", CSV, "Content-Encoding: gzip")).contains(" 400 ", "gzip");
        for (int round = 0; round < 3; round++) {
            assertThat(call(READINGS, "ts,home,load" + "\n".repeat(5 << 20), CSV))
                    .contains(" 200 ");
        }
    }

    @Test
    void asksForAResendOfWhatWillFitOnceOthersAreAnswered() throws Exception {
        CompletableFuture<Void> asked = new CompletableFuture<>();
        CompletableFuture<Void> judging = new CompletableFuture<>();
        gateway.beforeIngest = () -> {
            asked.complete(null);
            return judging;
        };
        String body = "ts,home,load\n1,1,1" + "\n".repeat(5 << 20);
        Socket first =
                send(READINGS + " HTTP/1.0\r\n" + CSV + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
        asked.get();
        assertThat(call(READINGS, body, CSV)).contains(" 429 ", "retry-after: 1");
        assertThat(gateway.awaitedStreams).hasSize(1);
        judging.complete(null);
        assertThat(rest(first)).contains("\"saved\":1");
        assertThat(call(READINGS, body, CSV)).contains("\"duplicate\":1");
    }

    @Test
    void answersAPipelineDeeperThanNettyAllowsByDefault() throws IOException {
        String request = "DELETE /v1/tasks/t HTTP/1.1\r\n";
        String replies = rest(send((request + "\r\n").repeat(499) + request + "Connection: close\r\n\r\n"));
        assertThat(replies.split("HTTP/1.1 200 ")).hasSize(1 + 500);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET /v2                                  | 404 | nothing at /v2
            GET /v1/apply                            | 405 | allow: POST
            POST /v1/streams/readings/readings       | 415 | text/csv
            POST /v1/streams/readings/clock          | 400 | EPOCH_SECONDS
            POST /v1/cluster                         | 400 | nodes
            POST /v1/apply?dry_run=perhaps           | 400 | dry_run
            GET /v1/tasks/t/results?from=1           | 410 | "oldest":100
            GET /v1/tasks/t/results?form=1           | 400 | unknown parameter 'form'
            GET /v1/tasks/t/results?from=x           | 400 | from must be a whole number
            GET /v1/tasks/t/results?from=5&until=4   | 400 | before from
            GET /v1/tasks/t/results?step=0           | 400 | at least 1
            GET /v1/tasks/t/results?rows=some        | 400 | all or changes or none
            GET /v1/tasks/t/results?limit=1&limit=2  | 400 | twice
            GET /v1/tasks/t/results?key=%zz          | 400 | encoded
            """)
    void namesWhatIsWrong(String target, int status, String text) throws IOException {
        assertThat(call(target, "")).contains(" " + status + " ", "{\"error\":", text);
    }

    @Test
    void passesOnControlCalls() throws IOException {
        call("POST /v1/streams/readings/clock", "{\"now\": 1800000000.2509}");
        assertThat(call("POST /v1/streams/readings/clock", "{\"now\": 1800000000000}"))
                .contains(" 400 ", "epoch seconds");
        call(
                "POST /v1/cluster",
                "{\"nodes\":[{\"id\":\"a\",\"url\":\"u\",\"ingest\":\"i\",\"peer\":\"p\"}],\"single_machine\":true}");
        call("DELETE /v1/nodes/a", "");
        call("DELETE /v1/tasks/t", "");
        call("DELETE /v1/streams/s", "");
        assertThat(gateway.calls)
                .containsExactly(
                        "clock readings 1800000000250", "form p true", "remove a", "delete task t", "delete stream s");
        assertThat(call("GET /v1/status", "")).contains(" 200 ", "\"single_machine\":true");
        gateway.serving = false;
        assertThat(call("GET /v1/status", "")).contains(" 503 ", "\"detail\":\"catching up\"", "\"serving\":false");
    }

    @Test
    void aDryRunExplainsEachTask() throws IOException {
        String manifest = Files.readString(Path.of("../../examples/voltline.yaml"));
        assertThat(call("POST /v1/apply?dry_run=true", manifest))
                .contains(" 200 ", "\"name\":\"fleet_now\"", "\"plan\":[\"");
        assertThat(call("POST /v1/apply", manifest)).contains(" 200 ").doesNotContain("\"plan\"");
        assertThat(call("POST /v1/apply", "streams: 3")).contains(" 400 ", "invalid_manifest");
        assertThat(gateway.calls).containsExactly("apply true", "apply false");
    }

    @Test
    void theIngestPortSaysWhenItIsTakenForHttp() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.ingestPort());
        socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
        assertThat(rest(socket)).contains("binary protocol");
    }

    @Test
    void keepsOtherOriginsOut() throws IOException {
        assertThat(call("DELETE /v1/tasks/t", "", "Host: localhost:1", "Origin: http://localhost:2"))
                .contains(" 403 ");
        assertThat(call("DELETE /v1/tasks/t", "", "Host: site.test:1", "Origin: http://site.test:1"))
                .contains(" 403 ");
        assertThat(gateway.calls).isEmpty();
        assertThat(call("DELETE /v1/tasks/t", "", "Host: localhost:1", "Origin: http://localhost:1"))
                .contains(" 200 ");
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        assertThat(rest(send("GET /v1/tasks/t/results?until=100 HTTP/1.1\r\n\r\n"
                        + READINGS + " HTTP/1.1\r\n" + CSV
                        + "\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\nc\r\nts,home,load\r\n0\r\n\r\n"
                        + "GET /v1/status HTTP/1.1\r\nConnection: close\r\n\r\n")))
                .containsSubsequence("chunked", "window_end", "100 Continue", "\"saved\":0", "\"serving\"");
    }

    @Test
    void streamsResultsThenKeepAlivesThenAnError() throws IOException {
        gateway.newest = 100;
        try (Socket socket = send(
                "GET /v1/tasks/t/results?from=100&rows=changes&key=1,a%2Cb&key=3&empty=skip&limit=9&step=2&share=1/4 HTTP/1.0\r\n\r\n")) {
            BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            assertThat(in.lines().dropWhile(line -> !line.startsWith("{")).limit(2))
                    .containsExactly("{\"task\":\"t\",\"window_end\":100}", "");
            gateway.afterNewest.completeExceptionally(SuretyException.unavailable("cut off"));
            assertThat(in.lines().filter(line -> !line.isEmpty()))
                    .containsExactly("{\"error\":\"unavailable\",\"detail\":\"cut off\"}");
        }
        assertThat(gateway.query)
                .isEqualTo(new ResultQuery(
                        100L,
                        null,
                        ResultQuery.Rows.CHANGES,
                        9,
                        2,
                        List.of("1", "a,b", "3"),
                        true,
                        new HashRange(1L << 30, 1L << 31),
                        new ResultQuery.Tracking(gateway.clusterId, null, false)));
    }

    @Test
    void aSubscriberMayAskToLeapFailures() throws Exception {
        try (Socket socket = send("GET /v1/tasks/t/results?from=100&limit=1&after_failure=true HTTP/1.0\r\n\r\n")) {
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("200");
        }
        assertThat(gateway.query.tracking().leaps()).isEqualTo(ResultQuery.Leaps.OVER_IDLE_AND_FAILED);
    }

    @Test
    void readsNoFurtherAheadThanASlowSubscriberAndClosesWithIt() throws Exception {
        gateway.padding = " ".repeat(1 << 20);
        try (Socket socket = send("GET /v1/tasks/t/results HTTP/1.1\r\n\r\n")) {
            socket.getInputStream().skipNBytes(20 << 20);
            Thread.sleep(500);
            assertThat(gateway.resultsRead.get()).isLessThan(70);
        }
        gateway.subscriptionClosed.get();
    }
}
