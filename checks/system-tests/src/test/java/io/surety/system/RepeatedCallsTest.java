package io.surety.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.bench.Site;
import io.surety.client.ClusterApi;
import io.surety.query.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Calls that are sent again with their tickets, on real nodes. Each test has a stream of its own. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RepeatedCallsTest {
    private static final long START = 1_700_000_000;

    @AutoClose
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    @AutoClose
    private static Site site;

    private static ClusterApi api;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        site = RealCluster.start(dir);
        api = site.api().withPatience(Duration.ofMinutes(2));
    }

    @Test
    void aCloseSealsNoFurtherForALaterTask() throws Exception {
        api.apply(stream("a") + task("a", "each_second", "SECOND"), false);
        api.advanceClock("a", START * 1000);
        Callable<String> close = ticketed("POST", "/v1/streams/a/clock", "{\"close\": " + (START + 59) + "}");
        String first = close.call();

        api.apply(task("a", "each_day", "DAY"), false);

        assertThat(close.call()).isEqualTo(first).contains("\"closed\":" + (START + 60));
    }

    @Test
    void anAdvanceThatWasOvertakenIsNotRefused() throws Exception {
        api.apply(stream("b"), false);
        String body = "{\"now\": " + START + "}";
        Callable<String> advance = ticketed("POST", "/v1/streams/b/clock", body);
        assertThat(advance.call()).startsWith("200");

        api.advanceClock("b", (START + 5) * 1000);

        assertThat(advance.call()).startsWith("200").contains("\"now\":" + (START + 5));
        assertThat(ticketed("POST", "/v1/streams/b/clock", body).call()).startsWith("409");
    }

    @Test
    void norIsOneWhoseStreamHasGoneLive() throws Exception {
        api.apply(stream("e"), false);
        long start = System.currentTimeMillis() / 1000 - 60;
        List<Callable<String>> moves =
                List.of(move("now", start), move("seal", start + 1), move("close", start + 2), move("now", start + 5));
        Callable<String> neverSent = move("now", start + 6);
        for (Callable<String> move : moves) {
            assertThat(move.call()).startsWith("200");
        }
        Callable<String> backwards = move("now", start + 4);
        assertThat(backwards.call()).startsWith("409");

        api.apply(stream("e").replace("manual", "wall"), false);
        Callable<String> tooLate = move("seal", start + 1);
        assertThat(tooLate.call()).startsWith("409");
        api.apply(stream("e").replace("manual", "wall").replace("1h", "2h"), false);

        for (Callable<String> move : moves) {
            assertThat(move.call()).startsWith("200").contains("\"now\":" + (start + 5));
        }
        for (Callable<String> move : List.of(neverSent, backwards, tooLate)) {
            assertThat(move.call()).startsWith("409");
        }
    }

    private static Callable<String> move(String field, long time) throws InterruptedException {
        return ticketed("POST", "/v1/streams/e/clock", "{\"" + field + "\": " + time + "}");
    }

    @Test
    void norIsAnApplyWhoseStreamHasGone() throws Exception {
        api.apply(stream("c"), false);
        Callable<String> apply = ticketed("POST", "/v1/apply", task("c", "short_lived", "SECOND"));
        String first = apply.call();

        api.deleteTask("short_lived");
        api.deleteStream("c");

        assertThat(apply.call()).isEqualTo(first).startsWith("200");
    }

    @Test
    void aDeleteSaysAgainWhatItGaveUp() throws Exception {
        api.apply(stream("d") + task("d", "long_window", "DAY"), false);
        Callable<String> delete = ticketed("DELETE", "/v1/tasks/long_window", "");

        assertThat(delete.call()).contains("gives_up").isEqualTo(delete.call());
    }

    /** Each call gives the status and the body of the first reply that is no 503. */
    private static Callable<String> ticketed(String method, String path, String body) throws InterruptedException {
        String ticket = Json.MAPPER
                .readTree(api.post("/v1/tickets", "text/plain", ""))
                .path("ticket")
                .asString();
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(site.localCluster().orElseThrow().urls().getFirst() + path))
                .header("Surety-Ticket", ticket)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return () -> {
            HttpResponse<String> reply;
            do {
                reply = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
            } while (reply.statusCode() == 503);
            return reply.statusCode() + " " + reply.body();
        };
    }

    private static String stream(String name) {
        return "streams: {" + name
                + ": {columns: {ts: TIMESTAMP, home: BIGINT}, time: ts, key: [home], lateness: 1s, clock: manual, retain: 1h}}\n";
    }

    private static String task(String stream, String name, String unit) {
        return """
                tasks:
                  %s:
                    sql: SELECT home, COUNT(*) FROM TUMBLE(TABLE %s, DESCRIPTOR(ts), INTERVAL '1' %s) GROUP BY window_end, home
                    contract: {ceiling: 5s}
                """.formatted(name, stream, unit);
    }
}
