package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Of the control nodes, n1 is down for a while, and then n2 and n3 are lost. Its log is behind the other nodes' map.
 * Every partition still has a whole copy.
 */
class RemovalAfterAMissedMoveTest extends Restoring {
    @Test
    void aPartitionThatMovedMeanwhileKeepsItsReadings() {
        saveAndStopTheFirst();
        assertThat(places()).contains(List.of("n2", "n3", "n4"));
        cluster.simulation().await(cluster.gateway(1).drainNode("n4", true));
        cluster.simulation().runFor(20_000);
        assertThat(places()).contains(List.of("n2", "n3", "n5"));

        loseTwoAndRecover();

        assertNothingIsLost();
        assertThat(places()).as("the drain has been kept").noneMatch(nodes -> nodes.contains("n4"));
    }

    @Test
    void soDoesOneThatStayed() {
        saveAndStopTheFirst();
        cluster.simulation().runFor(20_000);

        loseTwoAndRecover();

        assertNothingIsLost();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAStreamThatWasMadeAndSplitMeanwhile(boolean allWereStopped) {
        makeAndSplitWithoutTheFirst("1h");
        if (allWereStopped) {
            IntStream.range(1, 5).forEach(node -> cluster.machine(node).powerLoss());
            IntStream.of(3, 4).forEach(cluster::restart);
        }

        loseTwoAndRecover();

        assertNothingIsLost();
    }

    @Test
    void tasksWhoseLostResultsCannotBeMadeAgainBeginAfreshAndAreNotAnsweredWrongly() {
        makeAndSplitWithoutTheFirst("1s");
        closeThrough(1_000);
        send(1_000, 1_003, 1);
        cluster.simulation().runFor(20_000);
        assertThat(places()).hasSize(4);
        // The input is gone by now. The tasks that begin afresh must keep their results until they are read.
        applyAtTheSecond(4, "1h");
        cluster.simulation().runFor(3_000);

        loseTwoAndRecover();

        assertThat(allReasons()).isEmpty();
        assertThat(cluster.status(0).tasks()).hasSize(2);
        assertThat(cluster.status(0).decisions()).anyMatch(made -> made.cause().contains("their input is gone"));

        declare(withPartitions(4));
        send(1_003, 1_005, 1);
        assertThat(sums(0, "homes", 1_005)).endsWith(20L, 40L, 60L, 80L, 100L);
    }

    private void makeAndSplitWithoutTheFirst(String retain) {
        cluster = new SimulatedCluster(1, 5);
        stop(0);
        cluster.simulation().runFor(3_000);
        applyAtTheSecond(2, retain);
        closeThrough(0);
        cluster.simulation().runFor(3_000);
        send(0, 2, 1);
        applyAtTheSecond(4, retain);
        cluster.simulation().runFor(30_000);
        send(2, 5, 1);
        assertThat(cluster.simulation()
                        .await(cluster.gateway(1).route("readings"))
                        .partitions())
                .hasSizeGreaterThan(3);
    }

    private void applyAtTheSecond(int partitions, String retain) {
        String text = withPartitions(partitions).replace("    contract:", "    retain: " + retain + "\n    contract:");
        cluster.simulation()
                .await(cluster.gateway(1)
                        .apply(ManifestCompiler.compile(text, new Manifest(List.of(), List.of())), false));
    }

    private void saveAndStopTheFirst() {
        start(new SimulatedCluster(1, 5), withPartitions(5));
        send(0, 5, 1);
        cluster.simulation().runFor(30_000);
        stop(0);
        cluster.simulation().runFor(3_000);
    }

    private List<List<String>> places() {
        return cluster.status(1).streams().getFirst().partitions().stream()
                .map(partition -> partition.replicas().stream().sorted().toList())
                .toList();
    }

    private void loseTwoAndRecover() {
        stop(2);
        restartOn(emptyDisks(), 1);
        cluster.restart(0);
        cluster.simulation().runFor(15_000);
        cluster.simulation().await(cluster.gateway(0).removeNode("n3"));
        supervise(10);
        cluster.addNode();
        supervise(60);
    }

    /** Nodes that have heard of more than n1 exit once. */
    private void supervise(int seconds) {
        for (int second = 0; second < seconds; second++) {
            IntStream.of(0, 1, 3, 4)
                    .filter(node -> !cluster.machine(node).isUp())
                    .forEach(cluster::restart);
            cluster.simulation().runFor(1_000);
        }
    }

    private void assertNothingIsLost() {
        assertThat(allReasons()).isEmpty();
        send(5, 7, 1);
        assertEveryNodeCountsLoadsOfOne(7);
    }
}
