package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.platform.HeapBudget;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A read of results that names a home takes only that home's rows, from its partition. */
class KeyedResultsTest {
    private final LiveCluster live = new LiveCluster(1, 3);

    @Test
    void aHomesResultsAreThoseOfAllWithOnlyItsRowThroughASplitAndALoss() {
        live.streamField = "partitions: 2";
        live.start("t priority: 0");
        long first = live.simulation.nowMs() / 1000 - 10;
        live.streamField = "partitions: 5";
        live.apply("t priority: 0");
        live.runUntil("the split", 90, () -> !live.actions("split").isEmpty());
        live.run(25);
        long last = live.simulation.nowMs() / 1000;
        live.cluster.machine(1).kill();

        // The first of these waits for its last results, as does the live one.
        List<JsonNode> history = read(first, last, "7");
        long recent = live.simulation.nowMs() / 1000 - 5;
        List<JsonNode> following = read(recent, recent + 8, "7");
        assertThat(history).isEqualTo(rowsOfHome(first, last, 7));
        assertThat(following).isEqualTo(rowsOfHome(recent, recent + 8, 7));
        assertThat(history).allMatch(result -> result.get("rows").size() == 1);
        for (int home : List.of(0, 31, 59, 1_000)) {
            assertThat(read(first, last, String.valueOf(home))).isEqualTo(rowsOfHome(first, last, home));
        }
    }

    @Test
    void itsViewHoldsNoOtherHome() {
        live.streamField = "partitions: 6";
        live.start("t priority: 0");
        live.run(30);
        long now = live.simulation.nowMs() / 1000;
        long all = heapOf(now - 5, List.of());
        long partition = heapOf(now - 5, List.of("7"));
        long home = heapOf(now - 40, List.of("7"));
        assertThat(all - partition).isGreaterThan(40 * 50);
        assertThat(all - home).isGreaterThan(40 * 50);
    }

    /** Of a subscriber who has had its last line so far. */
    private long heapOf(long from, List<String> key) {
        ResultQuery query = new ResultQuery(from, null, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, key, false);
        Subscription subscription =
                live.simulation.await(live.cluster.gateway(0).subscribe("t", query));
        IntStream.range(0, 10).forEach(_ -> live.simulation.await(subscription.next()));
        var _ = subscription.next();
        live.simulation.runFor(100);
        long bytes = live.cluster.gateway(0).heap().usedBytes(HeapBudget.Use.SUBSCRIBERS);
        subscription.close();
        live.run(1);
        return bytes;
    }

    private List<JsonNode> read(long from, long until, String... key) {
        return Results.read(
                live.cluster,
                0,
                "t",
                new ResultQuery(from, until, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(key), false));
    }

    private List<JsonNode> rowsOfHome(long from, long until, long home) {
        List<JsonNode> results = read(from, until);
        for (JsonNode result : results) {
            ((ObjectNode) result).withArray("rows").removeIf(row -> row.get(0).asLong() != home);
        }
        return results;
    }
}
