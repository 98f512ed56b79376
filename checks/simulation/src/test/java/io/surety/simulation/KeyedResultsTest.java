package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.platform.HeapBudget;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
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
        List<JsonNode> following = read(recent, recent + 25, "7");
        assertThat(history).isEqualTo(rowsOfHome(first, last, 7));
        assertThat(following).isEqualTo(rowsOfHome(recent, recent + 25, 7));
        assertThat(history).allMatch(result -> result.get("rows").size() == 1);
        for (int home : List.of(0, 31, 59, 1_000)) {
            assertThat(read(first, last, String.valueOf(home))).isEqualTo(rowsOfHome(first, last, home));
        }
    }

    @Test
    void aViewHoldsItsHomeOrItsPartitionAndACrowdFromFarBackSharesThose() {
        Homes homes = new Homes(live.cluster);
        homes.count = 3_000;
        homes.apply(
                ", partitions: 6",
                Homes.task("t", "SELECT home, plug, SUM(load) AS s FROM HOP GROUP BY window_end, home, plug", ""));
        homes.keepSending();
        homes.run(40);
        long farBack = homes.now() - 35;

        long all = heapOf(null, List.of(List.of()));
        assertThat(heapOf(null, List.of(List.of("7")))).isLessThan(all / 3);
        assertThat(heapOf(farBack, List.of(List.of("7")))).isLessThan(all / 20);
        // Views of one home would be smaller, but each would go on to fetch every result of its partition.
        List<List<String>> crowd =
                IntStream.range(0, 40).mapToObj(home -> List.of("" + home)).toList();
        assertThat(heapOf(farBack, crowd)).isGreaterThan(all / 2);
    }

    /** Of some subscribers, once they are live. */
    private long heapOf(@Nullable Long from, List<List<String>> keys) {
        List<Subscription> subscriptions = keys.stream()
                .map(key -> new ResultQuery(from, null, ResultQuery.Rows.CHANGES, Long.MAX_VALUE, 1, key, false))
                .map(query -> live.simulation.await(live.cluster.gateway(0).subscribe("t", query)))
                .toList();
        subscriptions.forEach(this::follow);
        live.simulation.runFor(4_000);
        long bytes = live.cluster.gateway(0).heap().usedBytes(HeapBudget.Use.SUBSCRIBERS);
        subscriptions.forEach(Subscription::close);
        live.simulation.runFor(1_000);
        return bytes;
    }

    private void follow(Subscription subscription) {
        var _ = subscription.next().thenAccept(_ -> live.simulation.schedule(0, () -> follow(subscription)));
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
