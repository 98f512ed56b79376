package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Of the control nodes, n1 is down for a while, and then n2 and n3 are lost. The recovery takes the map back to n1's.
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
    }

    @Test
    void soDoesOneThatStayed() {
        saveAndStopTheFirst();
        cluster.simulation().runFor(20_000);

        loseTwoAndRecover();

        assertNothingIsLost();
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
