package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.control.catalog.Part;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where parts go, with no nodes running. */
class PlacementTest {
    private static final String[] ZONES = {"a", "b", "c"};

    @ParameterizedTest
    @CsvSource({
        "3, 0, 6",
        "3, 600000, 6",
        "10, 6000000, 60",
        "3, 15000000, 24",
        "50, 60000000, 400",
        "100, 60000000, 500"
    })
    void aStreamThatMayBeBusyStartsWithPartitionsToSpare(int nodes, long maxRate, int partitions) {
        PlannedCluster cluster = new PlannedCluster(nodes).apply(maxRate == 0 ? "" : "max_rate: " + maxRate);

        assertThat(cluster.draft.map().streams().getFirst().partitions()).hasSize(partitions);
        assertThat(cluster.partitionsHeld().getMax())
                .isEqualTo(cluster.partitionsHeld().getMin());
    }

    @ParameterizedTest
    @CsvSource({"50, 500", "50, 70", "200, 100"})
    void aNodeHasFourPeersHoweverManyPartsThereAre(int nodes, int partitions) {
        PlannedCluster cluster = new PlannedCluster(nodes).apply("partitions: " + partitions);

        assertThat(cluster.peers().getMax()).isLessThanOrEqualTo(4);
        assertThat(cluster.settle()).isZero();
    }

    @Test
    void neighbouringPartitionsAreOnNeighbouringNodes() {
        List<List<String>> replicas =
                new PlannedCluster(50).apply("partitions: 500").replicas();

        assertThat(replicas.subList(100, 120).stream().flatMap(List::stream).distinct())
                .hasSize(4);
    }

    @Test
    void morePartitionsThanTheNodesCanRunAreRefused() {
        assertThatThrownBy(() -> new PlannedCluster(3).apply("partitions: 500"))
                .hasMessageContaining("would have 500 partitions, but this cluster has room for 144");
        PlannedCluster cluster = new PlannedCluster(3).apply("partitions: 144");
        assertThatThrownBy(() -> cluster.apply("partitions: 145")).hasMessageContaining("or add nodes");
    }

    @Test
    void aLostNodeIsRebuiltOnManyAndLeavesThemFewPeers() {
        PlannedCluster cluster = new PlannedCluster(50).apply("partitions: 500");
        cluster.lost.add("n25");
        cluster.settle();

        assertThat(cluster.taken).hasSizeGreaterThanOrEqualTo(8);
        assertThat(cluster.taken.keySet()).doesNotContainAnyElementsOf(cluster.sent.keySet());

        assertThat(cluster.peers().getAverage()).isLessThan(5);
        assertThat(cluster.partitionsHeld().getMax()).isLessThanOrEqualTo(34);
    }

    @Test
    void aRebuildDoesNotQueueAtOneEmptyNodeWhileOthersAreFree() {
        PlannedCluster cluster = new PlannedCluster(10).apply("partitions: 60");
        cluster.lost.add("n5");
        cluster.add(10);
        cluster.survey();

        assertThat(Part.allOf(cluster.draft.map()))
                .filteredOn(part -> part.placement().move() != null)
                .hasSizeGreaterThanOrEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({"10, 60, 10", "20, 40, 4", "20, 200, 20"})
    void growthCopiesOnlyToTheNewNodesAndKeepsPeersFew(int nodes, int partitions, int added) {
        PlannedCluster cluster = new PlannedCluster(nodes).apply("partitions: " + partitions);
        List<List<String>> before = cluster.replicas();
        Predicate<String> old = node -> Integer.parseInt(node.substring(1)) < nodes;
        cluster.add(added);
        cluster.settle();

        for (int part = 0; part < before.size(); part++) {
            assertThat(cluster.replicas().get(part).stream().filter(old)).isSubsetOf(before.get(part));
        }
        assertThat(cluster.partitionsHeld().getMin())
                .isGreaterThanOrEqualTo(cluster.partitionsHeld().getMax() * 3 / 4);
        assertThat(cluster.peers().getAverage()).isLessThan(7);
    }

    @Test
    void busyNodesLeaveHalfOfTheCopyingToTheNewOnes() {
        PlannedCluster cluster = new PlannedCluster(10).apply("partitions: 60");
        cluster.busy = 0.79;
        cluster.add(10);
        cluster.settle();

        int byOld = IntStream.range(0, 10)
                .map(node -> cluster.sent.getOrDefault("n" + node, 0))
                .sum();
        assertThat(byOld).isLessThan(cluster.sent.values().stream().reduce(0, Integer::sum) / 2);
    }

    @Test
    void fiveControlNodesAreSpreadOverTheZonesWithAtMostTwoInEach() {
        PlannedCluster cluster = new PlannedCluster(6, "a", "a", "a", "a", "b", "b", "c", "c", "c");
        assertThat(cluster.control()).hasSize(3);
        cluster.add(3);
        cluster.settle();

        assertThat(cluster.control().stream()
                        .collect(Collectors.groupingBy(cluster::zoneOf, Collectors.counting()))
                        .values())
                .containsExactlyInAnyOrder(2L, 2L, 1L);
    }

    @ParameterizedTest
    @CsvSource({"15, 0, false", "18, 0, true", "51, 0, true", "9, 21, true", "6, 24, false"})
    void noPartNeedsTwoControlNodes(int nodes, int added, boolean zoned) {
        PlannedCluster cluster =
                new PlannedCluster(nodes, zoned ? ZONES : new String[0]).apply("partitions: " + 2 * (nodes + added));
        cluster.add(added);
        cluster.settle();

        assertThat(cluster.control()).hasSize(5);
        assertThat(cluster.replicas())
                .allSatisfy(replicas -> assertThat(replicas.stream().filter(cluster.control()::contains))
                        .hasSizeLessThan(2));
    }

    @Test
    void theControlGroupShrinksByItsLostMember() {
        PlannedCluster cluster = new PlannedCluster(7, ZONES).apply("");
        String gone = cluster.control().getFirst();
        cluster.draft.removeNode(gone);
        cluster.settle();

        assertThat(cluster.control()).doesNotContain(gone);
        assertThat(cluster.control().stream().map(cluster::zoneOf)).containsExactlyInAnyOrder(ZONES);
    }
}
