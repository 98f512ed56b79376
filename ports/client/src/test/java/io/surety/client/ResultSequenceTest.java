package io.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ResultSequenceTest {
    private static final ResultQuery QUERY = new ResultQuery(
            "task",
            Long.MAX_VALUE,
            Long.MAX_VALUE,
            1,
            Results.RowMode.ALL,
            List.of(),
            false,
            false,
            "",
            Credentials.NONE);

    /** Otherwise a spare connection to a dead node would give up on a subscription that another node serves. */
    @Test
    @Timeout(60)
    void timeSpentWaitingForTheProgramIsNotTimeWithoutService() throws InterruptedException {
        ResultSequence sequence = new ResultSequence(QUERY, null, null, List.of(URI.create("http://node")));
        Thread reader = Thread.ofPlatform()
                .daemon()
                .start(() -> assertThatNoException().isThrownBy(() -> {
                    for (long windowEnd = 0; !sequence.ended(); windowEnd++) {
                        sequence.offer(new Results.Line(windowEnd, "{}", true, Instant.EPOCH));
                    }
                }));
        while (reader.getState() != Thread.State.WAITING) {
            Thread.sleep(10);
        }
        assertThat(sequence.unservedNs()).isZero();
        sequence.close();
    }

    @Test
    void aStepPastTheEndOfTimeEndsItAfterOneResult() throws InterruptedException {
        ResultQuery once = new ResultQuery(
                "task",
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                Results.RowMode.ALL,
                List.of(),
                false,
                false,
                "",
                Credentials.NONE);
        ResultSequence sequence = new ResultSequence(once, null, null, List.of(URI.create("http://node")));
        sequence.offer(new Results.Line(5, "{}", true, Instant.EPOCH));

        assertThat(sequence.ended()).isTrue();
    }

    @Test
    @Timeout(60)
    void aReaderThatRunsOutOfHeapEndsTheSubscription() {
        List<String> tooLarge = new AbstractList<>() {
            @Override
            public String get(int index) {
                throw new OutOfMemoryError("Java heap space");
            }

            @Override
            public int size() {
                return 1;
            }
        };
        ResultQuery query = new ResultQuery(
                "task", Long.MAX_VALUE, 1, 1, Results.RowMode.ALL, tooLarge, false, false, "", Credentials.NONE);
        ResultSequence sequence = new ResultSequence(query, null, null, List.of(URI.create("http://127.0.0.1:1")));
        Thread.ofPlatform().start(new ResultReader(query, sequence, Duration.ofSeconds(5), Duration.ofHours(1), 0, 1));

        assertThatThrownBy(sequence::take).hasMessageContaining("OutOfMemoryError");
    }

    /** A node sends empty lines while it loads a result, and may then find that it has no room for it. */
    @Test
    @Timeout(60)
    void signsOfLifeBeforeARefusalAreNoService() throws IOException {
        assertThat(requestsUntilItGivesUp(0)).isGreaterThan(1);
    }

    @Test
    @Timeout(60)
    void aSubscriberThatHasWaitedForLongStillTriesAgainAfterARefusal() throws IOException {
        assertThat(requestsUntilItGivesUp(12)).isGreaterThan(1);
    }

    /** The node refuses each request after some empty lines, which for the first take so many quarters of a second. */
    private static int requestsUntilItGivesUp(int firstWait) throws IOException {
        AtomicInteger requests = new AtomicInteger();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            try (OutputStream body = exchange.getResponseBody()) {
                for (int left = requests.incrementAndGet() == 1 ? firstWait : 0; left > 0; left--) {
                    body.write('\n');
                    body.flush();
                    LockSupport.parkNanos(250_000_000);
                }
                body.write("\n{\"error\":\"overloaded\",\"detail\":\"no room\"}\n".getBytes(UTF_8));
            }
        });
        node.start();
        ResultSequence sequence = new ResultSequence(
                QUERY,
                null,
                null,
                List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort())));
        try {
            Thread.ofPlatform()
                    .start(new ResultReader(QUERY, sequence, Duration.ofSeconds(30), Duration.ofSeconds(2), 0, 1));
            // On a starved machine a request can time out, and be the failure that is reported.
            assertThatThrownBy(sequence::take).isInstanceOf(SuretyException.class);
            return requests.get();
        } finally {
            sequence.close();
            node.stop(0);
        }
    }

    @Test
    void aSubscriptionWithNoEndIsOverWhenANodeSaysThatNothingWillCome() {
        ResultSequence sequence = new ResultSequence(QUERY, null, null, List.of(URI.create("http://node")));
        sequence.reach("a1", Long.MAX_VALUE);

        assertThat(sequence.ended()).isTrue();
    }

    @Test
    void everyNodeIsTriedOnceAndNoneRightAfterItsNeighbour() {
        List<URI> nodes = IntStream.range(0, 10)
                .mapToObj(node -> URI.create("http://node" + node))
                .toList();
        ResultSequence sequence = new ResultSequence(QUERY, null, null, nodes);

        assertThat(Stream.iterate(sequence.swapNode(null), sequence::swapNode).limit(11))
                .map(nodes::indexOf)
                .containsExactly(0, 3, 6, 9, 2, 5, 8, 1, 4, 7, 0);
    }
}
