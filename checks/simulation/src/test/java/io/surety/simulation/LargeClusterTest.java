package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.FileSizes;
import io.surety.api.Gateway;
import io.surety.api.Redundancy;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.platform.HeapBudget;
import io.surety.platform.sim.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Enough nodes, at a fan-out of 2, for hearsay, the state and the survey to take several hops. */
class LargeClusterTest {
    private static final int FAN_OUT = 2;
    private static final int FAN_IN = 8;
    private static final String TASK = "outliers";

    @Test
    void pausedNodesDelayNoResult() {
        LiveCluster live = start(1, 30);
        // The controller, the other control nodes, and inner nodes of both trees.
        for (int node : List.of(0, 1, 3, 4, 5, 15, 16, 2)) {
            live.cluster.machine(node).pause(2_000);
            live.run(2);
        }
        live.run(6);
        assertThat(live.checkedLabels(TASK)).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    /** In the simulation, subscribers are served on the workers. */
    @Test
    void aBusySubscriberLoopAtTheControllerDelaysNoResult() {
        LiveCluster live = start(6, 24);
        live.cluster.machine(live.cluster.indexOf(live.status().controller())).stallWorker(0, 10_000);
        live.run(14);

        assertThat(live.checkedLabels(TASK)).containsOnly("exact");
    }

    @Test
    void aLostZoneStopsNoResultAndComesBack() {
        LiveCluster live = start(2, 30);
        List<Integer> zone =
                IntStream.range(0, 30).filter(node -> node % 3 == 0).boxed().toList();
        zone.forEach(node -> live.cluster.machine(node).kill());
        live.run(8);
        assertThat(live.status().nodes())
                .filteredOn(node -> node.state().equals("unreachable"))
                .map(ClusterStatus.NodeStatus::id)
                .containsExactlyElementsOf(zone.stream().map(live.cluster::id).toList());
        zone.forEach(live.cluster::restart);
        live.runUntil(
                "no copy is missing", 30, () -> live.status().missingReplicas().isEmpty());
        live.run(6);
        assertThat(live.checkedLabels(TASK)).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    @Test
    void aDistantNodeNeedsNoLinkToTheControlNodes() {
        LiveCluster live = start(4, 30);
        int distant = 29;
        for (int node = 0; node < Redundancy.TWO.voters(); node++) {
            live.simulation
                    .network()
                    .cut(
                            live.cluster.machine(distant).address(),
                            live.cluster.machine(node).address());
        }
        live.run(1);

        Gateway gateway = live.cluster.gateway(distant);
        assertThat(live.simulation.await(gateway.status()).controller())
                .isEqualTo(live.cluster.status(0).controller());
        assertThat(live.simulation.await(gateway.manifest()).tasks()).hasSize(1);
        live.simulation.await(gateway.apply(live.simulation.await(gateway.manifest()), false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatReachesNoCopyOfAResultEndsItsSubscriptions(boolean ofRows) {
        CompletableFuture<byte[]> lines = readWithCopiesCutFrom(List.of(0, 1, 2, 3, 4, 5, 6, 7, 8, 9), ofRows);

        assertThat(lines).isCompletedExceptionally();
        assertThat(lines.exceptionNow()).hasMessageContaining("reaches no copy");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatReachesAResultOnlyThroughOthersServesIt(boolean ofRows) {
        assertThat(readWithCopiesCutFrom(List.of(9), ofRows)).isCompletedWithValueMatching(lines -> lines.length > 0);
    }

    /** What the last of ten nodes has for a subscriber, 2 s after some nodes lose their links to a feed's copies. */
    private static CompletableFuture<byte[]> readWithCopiesCutFrom(List<Integer> cutOff, boolean ofRows) {
        LiveCluster live = new LiveCluster(5, 10, Redundancy.ONE);
        live.start(TASK + " priority: 0");
        int distant = 9;
        List<String> holders = ofRows
                ? live.placements().stream()
                        .filter(replicas -> !replicas.contains(live.cluster.id(0)))
                        .filter(replicas -> !replicas.contains(live.cluster.id(distant)))
                        .findFirst()
                        .orElseThrow()
                : IntStream.range(0, 3).mapToObj(live.cluster::id).toList();
        assertThat(holders).doesNotContain(live.cluster.id(distant));
        long from = live.simulation.nowMs() / 1000 - 8;
        Gateway gateway = live.cluster.gateway(distant);
        CompletableFuture<Subscription> subscription = gateway.subscribe(
                TASK, new ResultQuery(from, null, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
        CompletableFuture<byte[]> lines = subscription.thenCompose(Subscription::next);
        // The links go once it has found the task, and has begun to load.
        assertThat(live.simulation.runUntil(() -> gateway.heap().usedBytes(HeapBudget.Use.SUBSCRIBERS) > 0, 1_000))
                .isTrue();
        IntStream.range(0, 10)
                .filter(node -> holders.contains(live.cluster.id(node)))
                .forEach(node -> cutOff.stream()
                        .filter(other -> !holders.contains(live.cluster.id(other)))
                        .forEach(other -> live.simulation
                                .network()
                                .cut(
                                        live.cluster.machine(other).address(),
                                        live.cluster.machine(node).address())));

        live.simulation.runFor(2_000);
        live.simulation.requireNoHalt();
        assertThat(subscription).isCompleted();
        return lines;
    }

    @Test
    void fortyNodesJoinTenAtOnce() {
        LiveCluster live = start(3, 10);
        IntStream.range(10, 50).forEach(node -> live.cluster.addNode(zoneOf(node)));
        live.runUntil(
                "all are up and surveyed",
                10,
                () -> live.status().nodes().stream()
                                .filter(node -> node.state().equals("up") && node.cpu() != null)
                                .count()
                        == 50);
        live.run(10);
        assertThat(live.checkedLabels(TASK)).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    private static LiveCluster start(long seed, int nodes) {
        List<String> zones =
                IntStream.range(0, nodes).mapToObj(LargeClusterTest::zoneOf).toList();
        LiveCluster live =
                new LiveCluster(new SimulatedCluster(new Simulation(seed), zones, FileSizes.DEFAULT, FAN_OUT, FAN_IN));
        live.contact = nodes - 2;
        live.start(TASK + " priority: 0");
        return live;
    }

    private static String zoneOf(int node) {
        return "zone" + node % 3;
    }
}
