package io.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One connection, to a node whose replies all end cleanly, as they do behind a proxy. */
@Timeout(60)
class ResultReaderTest {
    private static final long UNTIL = 1_000_000;
    private static final ResultQuery QUERY = new ResultQuery(
            "t", UNTIL, Long.MAX_VALUE, 1, Results.RowMode.ALL, List.of(), false, false, "", Credentials.NONE);
    private static final Duration LONG = Duration.ofHours(1);

    private final Queue<Consumer<PrintStream>> replies = new ConcurrentLinkedQueue<>();
    private final Queue<String> requests = new ConcurrentLinkedQueue<>();
    private HttpServer node;
    private URI url;
    private ResultSequence sequence;

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            requests.add(exchange.getRequestURI().getQuery());
            exchange.sendResponseHeaders(200, 0);
            try (PrintStream body = new PrintStream(exchange.getResponseBody(), true, UTF_8)) {
                (replies.size() > 1 ? replies.remove() : replies.element()).accept(body);
            }
        });
        node.start();
        url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
        sequence = new ResultSequence(QUERY, null, 1L, List.of(url));
    }

    @AfterEach
    void stop() {
        sequence.close();
        node.stop(0);
    }

    @Test
    void onlyTheNodesWordEndsASubscriptionShortOfItsLastSecond() throws InterruptedException {
        replies.add(body -> body.print(progress(1) + result(1) + "\n"));
        replies.add(body -> body.print(progress(2) + result(2) + "\n" + progress(UNTIL + 1)));
        read(LONG, LONG);

        assertThat(next()).contains(result(1));
        assertThat(next()).contains(result(2));
        assertThat(next()).isEmpty();
    }

    @Test
    void halfALineIsNoResult() throws InterruptedException {
        replies.add(body -> body.print(progress(1) + "{\"window_end\":1,\"ro"));
        replies.add(body -> body.print(progress(1) + result(1) + "\n"));
        read(LONG, LONG);

        assertThat(next()).contains(result(1));
    }

    @Test
    void resultsThatAnotherConnectionHasGivenMayBeGone() throws InterruptedException {
        replies.add(body -> {
            sequence.reach("a1", UNTIL);
            body.print(progress(1) + result(1) + "\n{\"error\":\"gone\",\"detail\":\"no longer retained\"}\n");
        });
        replies.add(body -> body.print(progress(UNTIL) + result(UNTIL) + "\n"));
        read(LONG, LONG);

        assertThat(next()).contains(result(UNTIL));
    }

    @Test
    void aConnectionThatIsBehindSkipsAheadOnceAResultIsOverdue() throws InterruptedException {
        replies.add(body -> {
            sequence.reach("a1", UNTIL);
            body.print(progress(1));
            for (long windowEnd = 1; !body.checkError(); windowEnd++) {
                body.print(result(windowEnd) + "\n");
                LockSupport.parkNanos(10_000_000);
            }
        });
        replies.add(body -> body.print(progress(UNTIL) + result(UNTIL) + "\n"));
        read(Duration.ofSeconds(1), LONG);

        assertThat(next()).contains(result(UNTIL));
    }

    @Test
    void changesWhoseBaseIsGoneDoNotSkipTheResultAfterIt() throws InterruptedException {
        replies.add(body -> body.print(progress(1) + "{\"window_end\":1,\"rows\":[[7]]}\n"));
        replies.add(body -> body.print("{\"error\":\"gone\",\"detail\":\"no longer retained\"}\n"));
        replies.add(body -> body.print(progress(2) + result(2) + "\n" + result(3) + "\n"));
        replies.add(body -> body.print(progress(2) + progress(UNTIL + 1)));
        readChangesSkippingEmpty();

        assertThat(next()).isPresent();
        assertThat(sequence.take()).get().matches(line -> line.whole() && line.windowEnd() == 2);
        assertThat(next()).isEmpty();
        assertThat(requests).extracting(query -> query.contains("empty=skip")).containsExactly(true, true, false, true);
    }

    @ParameterizedTest
    @CsvSource({"[7], true, false", "'', false, false", "'', true, true"})
    void afterALongSlideAnEmptyResultIsSkippedOnlyIfNothingIsHeld(String rows, boolean complete, boolean skips)
            throws InterruptedException {
        String base = "{\"window_end\":1,\"quality\":{\"complete\":" + complete + "},\"rows\":[" + rows + "]}\n";
        replies.add(body -> body.print(progress(1) + base + progress(61)));
        replies.add(body -> body.print("{\"error\":\"gone\",\"detail\":\"no longer retained\"}\n"));
        replies.add(body -> body.print(progress(61) + progress(UNTIL + 1)));
        readChangesSkippingEmpty();

        assertThat(next()).isPresent();
        assertThat(next()).isEmpty();
        assertThat(requests).extracting(query -> query.contains("empty=skip")).containsExactly(true, true, skips);
    }

    @Test
    void waitsMayBeEndless() throws InterruptedException {
        replies.add(body -> body.print("{\"error\":\"unavailable\",\"detail\":\"cut off\"}\n"));
        replies.add(body -> body.print(progress(1) + result(1) + "\n"));
        read(ChronoUnit.FOREVER.getDuration(), ChronoUnit.FOREVER.getDuration());

        assertThat(next()).contains(result(1));
    }

    @Test
    void changesDoNotBuildOnAResultThatWasMadeAgain() throws InterruptedException {
        String line = "{\"window_end\":%d,\"quality\":{%s},\"decided_at\":9.000,\"rows\":%s}\n";
        replies.add(body -> body.print(progress(1) + line.formatted(1, "", "[[1],[2]]")));
        replies.add(body ->
                body.print(progress(1) + line.formatted(1, "\"gap\":[0,1]", "[[1]]") + line.formatted(2, "", "[]")));
        replies.add(body -> body.print(progress(2) + line.formatted(2, "", "[[1]]")));
        readChangesSkippingEmpty();

        assertThat(next()).isPresent();
        assertThat(sequence.take().orElseThrow())
                .matches(second -> second.whole() && second.json().contains("[[1]]"));
    }

    private void readChangesSkippingEmpty() {
        ResultQuery changes = new ResultQuery(
                "t", UNTIL, Long.MAX_VALUE, 1, Results.RowMode.CHANGES, List.of(), true, false, "", Credentials.NONE);
        sequence = new ResultSequence(changes, null, 1L, List.of(url));
        Thread.ofPlatform().daemon().start(new ResultReader(changes, sequence, LONG, LONG, 0, 1));
    }

    private void read(Duration overdue, Duration giveUpAfter) {
        Thread.ofPlatform().daemon().start(new ResultReader(QUERY, sequence, overdue, giveUpAfter, 0, 2));
    }

    private Optional<String> next() throws InterruptedException {
        return sequence.take().map(Results.Line::json);
    }

    private static String progress(long from) {
        return "{\"task_id\":\"a1\",\"from\":" + from + "}\n";
    }

    private static String result(long windowEnd) {
        return "{\"window_end\":" + windowEnd + ",\"rows\":[]}";
    }
}
