package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Redundancy;
import io.surety.platform.HeapBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that vote and store, but run no operators until one that does is lost. */
class StoringReplicasTest {
    private static final Redundancy TWO_OF_THREE = new Redundancy(1, 2);

    @Test
    void twoComputingReplicasOutlastAnyOneLoss() {
        LiveCluster live = start(3, TWO_OF_THREE);
        assertThat(live.partitions()).allMatch(partition -> partition.storing().size() == 1);

        for (int node = 0; node < 3; node++) {
            live.contact = (node + 1) % 3;
            live.run(1);
            live.cluster.machine(node).kill();
            live.cluster.machine(node).disk().wipe();
            live.run(10);
            live.cluster.restart(node);
            live.runUntilItCanLose(1, 30);
        }

        assertThat(live.actions("had ")).isEmpty();
        assertThat(live.checkedLabels("t")).containsOnly("exact");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aStoringReplicaTakesOverFromALostOneAndGivesWorkBack(int nodes) {
        Redundancy redundancy = nodes == 3 ? TWO_OF_THREE : Redundancy.TWO;
        LiveCluster live = start(nodes, redundancy);
        long usual = computedBy(live, "n2");

        live.cluster.machine(1).kill();
        live.runUntil("others compute", 40, () -> computedBy(live, "n2") == 0);
        assertThat(allCompute(live, redundancy.computing())).isTrue();

        live.cluster.restart(1);
        live.runUntil("it computes again", 90, () -> computedBy(live, "n2") >= usual - 1);
        live.run(90);
        assertThat(allCompute(live, redundancy.computing())).isTrue();
        List<String> settled = live.actions("");
        live.run(60);
        assertThat(live.actions("")).isEqualTo(settled);

        IntStream.range(0, redundancy.survive())
                .forEach(lost -> live.cluster.machine(2 + lost).kill());
        live.run(15);
        assertThat(live.checkedLabels("t")).containsOnly("exact");
    }

    @Test
    void aNodeServesWhileItsPromotedReplicasLoad() {
        LiveCluster live = start(3, TWO_OF_THREE);
        live.cluster.machine(1).kill();
        live.run(28);
        List.of(0, 2).forEach(node -> live.cluster.machine(node).setTaskCostUs(120_000));
        live.runUntil("others are to compute", 10, () -> !live.actions("had ").isEmpty());

        for (int look = 0; look < 60; look++) {
            live.simulation.runFor(50);
            assertThat(live.status().reasons()).isEmpty();
        }

        List.of(0, 2).forEach(node -> live.cluster.machine(node).setTaskCostUs(0));
        live.runUntil("they have loaded", 60, () -> computedBy(live, "n2") == 0);
        assertThat(live.checkedLabels("t")).allMatch(label -> label.startsWith("exact"));
    }

    @Test
    void theNumberThatComputeChangesWhileTheClusterRuns() {
        LiveCluster live = start(3, Redundancy.ONE);
        List<Long> bytes = new ArrayList<>(List.of(operatorBytes(live)));
        for (Redundancy next : List.of(TWO_OF_THREE, Redundancy.ONE)) {
            live.simulation.await(live.cluster.gateway(0).survive(next));
            live.runUntil("the roles follow", 10, () -> allCompute(live, next.computing()));
            live.run(10);
            bytes.add(operatorBytes(live));
        }
        // The rest is the range owners'.
        assertThat(bytes.get(1)).isLessThan(Math.min(bytes.get(0), bytes.get(2)) * 93 / 100);
        assertThat(live.checkedLabels("t")).containsOnly("exact");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aRestartedNodeNeitherLeadsNorIsWaitedForWhileItIsCold(int computing) {
        LiveCluster live = start(3, new Redundancy(1, computing));
        long usualMs = Collections.max(live.delaysMs("t", () -> live.run(10)));
        live.cluster.machine(1).kill();
        live.run(5);
        live.cluster.machine(1).setTaskCostUs(100_000);
        live.cluster.restart(1);

        List<Long> delaysMs = live.delaysMs(
                "t",
                () -> IntStream.range(0, 20).forEach(_ -> {
                    live.run(1);
                    assertThat(live.partitions()).noneMatch(partition -> "n2".equals(partition.leader()));
                }));

        assertThat(delaysMs)
                .as("usually %d ms", usualMs)
                .hasSizeGreaterThan(15)
                .allMatch(delayMs -> delayMs <= usualMs + 10);
    }

    private static LiveCluster start(int nodes, Redundancy redundancy) {
        LiveCluster live = new LiveCluster(new SimulatedCluster(1, nodes, redundancy));
        live.start("t priority: 0");
        live.run(20);
        return live;
    }

    private static long operatorBytes(LiveCluster live) {
        return IntStream.range(0, live.cluster.size())
                .mapToLong(node -> live.cluster.gateway(node).heap().usedBytes(HeapBudget.Use.TASKS))
                .sum();
    }

    private static boolean allCompute(LiveCluster live, int replicas) {
        return live.partitions().stream()
                .allMatch(partition ->
                        partition.replicas().size() - partition.storing().size() == replicas);
    }

    private static long computedBy(LiveCluster live, String node) {
        return live.partitions().stream()
                .filter(partition -> partition.replicas().contains(node)
                        && !partition.storing().contains(node))
                .count();
    }
}
