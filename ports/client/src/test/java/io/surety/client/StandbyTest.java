package io.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A subscription with the defaults, at two nodes that keep their connections open. */
@Timeout(60)
class StandbyTest {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Node first = new Node();
    private final Node second = new Node();
    private final Node third = new Node();

    StandbyTest() throws IOException {}

    @AfterEach
    void stop() {
        first.server.stop(0);
        second.server.stop(0);
        third.server.stop(0);
        threads.shutdownNow();
    }

    /** The first node goes on showing signs of life, and nothing is ever overdue, so only the standby can help. */
    @ParameterizedTest
    @EnumSource
    void aResultThatOneNodeLacksComesFromTheOther(Results.RowMode rows) throws InterruptedException {
        try (Results results = subscription().rows(rows).open()) {
            awaitStandby(results);
            second.decided = 2;
            Results.Line line = results.next().orElseThrow();
            assertThat(line.windowEnd()).isEqualTo(2);
            assertThat(line.json()).containsIgnoringCase("\"asked\":\"" + rows + "\"");
            assertThat(line.whole()).isEqualTo(rows == Results.RowMode.ALL);
        }
    }

    @Test
    void onlyOneNodeAtATimeSendsAllRows() throws InterruptedException {
        try (Results results = subscription().open()) {
            awaitStandby(results);
            assertThat(second.requests).allMatch(query -> query.contains("rows=changes"));
            second.decided = 2;
            assertThat(results.next()).isPresent();
            while (first.requests.stream().noneMatch(query -> query.contains("rows=changes"))) {
                Thread.sleep(10);
            }
            first.decided = 3;
            assertThat(results.next().orElseThrow().json()).contains("\"window_end\":3", "\"asked\":\"all\"");
        }
    }

    @Test
    void thePastIsReadFromOneNode() throws InterruptedException {
        first.decided = 1;
        try (Results results = subscription().until(2).open()) {
            assertThat(results.next()).isPresent();
            Thread.sleep(3 * Node.BEAT_MS);
            first.decided = 2;
            assertThat(results.next()).isPresent();
        }
        assertThat(second.requests).isEmpty();
    }

    @Test
    void aBacklogEndsTheStandby() throws InterruptedException {
        try (Results results = subscription().rows(Results.RowMode.CHANGES).open()) {
            awaitStandby(results);
            first.decided = Long.MAX_VALUE;
            while (second.open.get() > 0) {
                assertThat(results.next()).isPresent();
            }
        }
    }

    @Test
    void aStandbyThatIsRefusedEndsNothing() throws InterruptedException {
        second.refuses = true;
        try (Results results = subscription().giveUpAfter(Duration.ofMillis(1)).open()) {
            awaitStandby(results);
            while (second.requests.size() < 2) {
                Thread.sleep(10);
            }
            first.decided = 2;
            assertThat(results.next().orElseThrow().windowEnd()).isEqualTo(2);
        }
    }

    @Test
    void itStandsByInAnotherZone() throws InterruptedException {
        first.zone = "a";
        second.zone = "a";
        third.zone = "b";
        try (Results results = Results.of(List.of(first.url(), second.url(), third.url()), "t")
                .from(1)
                .overdue(Duration.ofHours(1))
                .open()) {
            awaitStandby(results);
            third.decided = 2;
            assertThat(results.next().orElseThrow().windowEnd()).isEqualTo(2);
        }
    }

    @Test
    void withNoOtherZoneItSettlesInItsOwn() throws InterruptedException {
        first.zone = "a";
        second.zone = "a";
        try (Results results = subscription().rows(Results.RowMode.CHANGES).open()) {
            awaitStandby(results);
            second.decided = 2;
            assertThat(results.next().orElseThrow().windowEnd()).isEqualTo(2);
            assertThat(second.requests).hasSize(4);
        }
    }

    private Results.Builder subscription() {
        return Results.of(List.of(first.url(), second.url()), "t").from(1).overdue(Duration.ofHours(1));
    }

    private void awaitStandby(Results results) throws InterruptedException {
        first.decided = 1;
        second.decided = 1;
        assertThat(results.next().orElseThrow().windowEnd()).isEqualTo(1);
        while (second.requests.isEmpty()) {
            Thread.sleep(10);
        }
    }

    private final class Node {
        static final long BEAT_MS = 500;

        final Queue<String> requests = new ConcurrentLinkedQueue<>();
        final AtomicInteger open = new AtomicInteger();
        final HttpServer server;
        volatile long decided;
        volatile boolean refuses;
        volatile String zone = "";

        Node() throws IOException {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
            server.setExecutor(threads);
            server.start();
        }

        String url() {
            return "http://127.0.0.1:" + server.getAddress().getPort();
        }

        private void serve(HttpExchange exchange) throws IOException {
            String query = exchange.getRequestURI().getQuery();
            open.incrementAndGet();
            requests.add(query);
            exchange.sendResponseHeaders(refuses ? 404 : 200, 0);
            try (PrintStream body = new PrintStream(exchange.getResponseBody(), true, UTF_8)) {
                if (refuses) {
                    body.print("{\"error\":\"not_found\",\"detail\":\"no such task\"}");
                } else {
                    follow(query, body);
                }
            } catch (InterruptedException _) {
                // The test is over.
            } finally {
                open.decrementAndGet();
            }
        }

        private void follow(String query, PrintStream body) throws InterruptedException {
            long next = Long.parseLong(query.replaceAll(".*&from=(\\d+).*", "$1"));
            String rows = query.replaceAll(".*&rows=(\\w+).*", "$1");
            body.println("{\"task_id\":\"a1\",\"from\":" + next + ",\"zone\":\"" + zone + "\"}");
            for (long idleMs = 0; !body.checkError(); ) {
                if (next <= decided) {
                    body.println("{\"window_end\":" + next++ + ",\"asked\":\"" + rows + "\"}");
                } else {
                    Thread.sleep(10);
                    idleMs += 10;
                    body.print(idleMs % BEAT_MS == 0 ? "\n" : "");
                }
            }
        }
    }
}
