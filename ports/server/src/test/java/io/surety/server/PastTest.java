package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.GoneException;
import io.surety.api.PastLines;
import io.surety.api.PastQuery;
import io.surety.api.Subscription;
import io.surety.client.Past;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Reads of the past, over HTTP and through the Java client. */
@Timeout(60)
class PastTest {
    private static final String LINE = "{\"error\":1,\"detail\":\"a row, whatever its columns are called\"}";

    private final List<PastQuery> asked = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private FakeCluster cluster;

    @BeforeEach
    void start() throws IOException {
        cluster = new FakeCluster(1 << 20);
    }

    @AfterEach
    void close() throws IOException {
        cluster.close();
    }

    @Test
    void aSlowReplyHasOnlyItsLinesAndTellsItsGap() throws Exception {
        answerWith(() -> new CompletableFuture<byte[]>().completeOnTimeout(new byte[0], 1_200, TimeUnit.MILLISECONDS));
        HttpResponse<String> reply = get("readings?from=10.0005&until=20&key=a%2Cb,2");
        assertThat(reply.body()).isEqualTo(LINE + "\n");
        assertThat(reply.headers().firstValue("Surety-Gap")).contains("[12,15]");
        assertThat(asked).containsExactly(new PastQuery.Readings(10_001, 20_000L, List.of("a,b", "2")));
    }

    @Test
    void badTimesAreRefusedAndAnErrorEndsAReply() throws Exception {
        answerWith(() -> failedFuture(new GoneException("they", 77)));
        for (String bad : List.of(
                "readings", "readings?from=2&until=1", "readings?from=1800000000000", "rows?as_of=x", "rows?from=1")) {
            assertThat(get(bad).statusCode()).as(bad).isEqualTo(400);
        }
        assertThat(get("rows?as_of=5").body().lines().toList().getLast())
                .startsWith("{\"error\":\"gone\"")
                .endsWith("\"oldest\":77}");
    }

    @Test
    void theClientFindsANodeThatAnswers() throws Exception {
        answerWith(() -> completedFuture(new byte[0]));
        cluster.http.get(0).close();
        cluster.gateways.get(1).onRead = (_, _) -> failedFuture(SuretyException.unavailable("cut off"));
        try (Past past = Past.of(cluster.urls(), "t").key("a b").rows(Instant.ofEpochMilli(-1_500))) {
            assertThat(past.gap()).contains(new Past.Gap(Instant.ofEpochSecond(12), Instant.ofEpochSecond(15)));
            assertThat(past.doubts()).contains("[{\"cause\":\"stop\",\"source\":\"s\",\"from\":3,\"to\":4}]");
            assertThat(past.next()).contains(LINE);
            assertThat(past.next()).isEmpty();
        }
        assertThat(asked).containsExactly(new PastQuery.Rows(-1_500L, List.of("a b")));
    }

    @Test
    void theClientNeverTakesACutReplyForAWholeOneAndItsReadIsFreed() throws Exception {
        answerWith(CompletableFuture::new);
        try (Past past = Past.of(cluster.urls().subList(0, 1), "s").readings(Instant.EPOCH)) {
            assertThat(past.next()).contains(LINE);
            cluster.http.get(0).close();
            assertThatThrownBy(past::next).hasMessageContaining("cut short");
            assertThatThrownBy(past::next).hasMessageContaining("cut short");
        }
        assertThat(closed.get()).isTrue();
    }

    private void answerWith(Supplier<CompletableFuture<byte[]>> afterTheLine) {
        cluster.gateways.forEach(gateway -> gateway.onRead = (_, query) -> {
            asked.add(query);
            return completedFuture(new PastLines(
                    1,
                    0,
                    new PastLines.Gap(12, 15),
                    List.of(new PastLines.Doubt("stop", "s", 3, 4)),
                    new Subscription() {
                        private boolean begun;

                        @Override
                        public CompletableFuture<byte[]> next() {
                            boolean first = !begun;
                            begun = true;
                            return first ? completedFuture((LINE + "\n").getBytes(UTF_8)) : afterTheLine.get();
                        }

                        @Override
                        public void close() {
                            closed.complete(true);
                        }
                    }));
        });
    }

    private HttpResponse<String> get(String call) throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            URI uri = URI.create(cluster.urls().getFirst() + "/v1/streams/s/" + call);
            return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
