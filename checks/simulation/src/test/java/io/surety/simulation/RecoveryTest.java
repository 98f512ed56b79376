package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryTest {
    @Test
    void aBatchAtALeaderWhoseWorkersAreStuckMovesOnToTheNextLeader() {
        LiveCluster live = new LiveCluster(1, 3);
        live.start("outliers priority: 0");
        // Just before the next second's batches.
        live.simulation.runFor(950);
        IntStream.range(0, 2).forEach(worker -> live.cluster.machine(1).stallWorker(worker, 12_000));
        live.run(15);

        assertThat(live.refused()).isZero();
    }
    /** Its vote is needed to elect the controller, so no controller can tell it. */
    @Test
    void aNodeThatWasDownLearnsFromItsPeersWhomNotToWaitFor() {
        SimulatedCluster cluster = new SimulatedCluster(1, 5);
        SimulatedDisk.Copy beforeTheRemoval = cluster.machine(2).disk().copy();
        cluster.machine(1).kill();
        cluster.simulation().runFor(2_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(1)));
        cluster.machine(2).kill();
        cluster.machine(2).disk().restore(beforeTheRemoval);
        cluster.simulation().runFor(10_000);

        cluster.restart(2);
        cluster.simulation().runFor(30_000);

        assertThat(cluster.status(2).controller()).isNotNull();
        assertThat(cluster.status(2).serving()).isTrue();
    }
    /** The node is not cut off, and its own control replica tells it the news, so it has no cause to ask around. */
    @Test
    void anOldDiskFindsAControllerThatItHasNeverHeardOf() {
        LiveCluster live = new LiveCluster(1, 5);
        live.contact = 3;
        live.start("outliers priority: 0");
        SimulatedCluster cluster = live.cluster;
        SimulatedDisk.Copy backup = cluster.machine(1).disk().copy();
        for (int founder : List.of(0, 2)) {
            cluster.machine(founder).kill();
            live.run(1);
            cluster.addNode();
            cluster.awaitServing();
            live.simulation.await(cluster.gateway(3).removeNode(cluster.id(founder)));
            live.runUntil(
                    "every copy is rebuilt",
                    90,
                    () -> live.status().missingReplicas().isEmpty());
            cluster.awaitServing();
        }

        cluster.machine(1).kill();
        cluster.machine(1).disk().restore(backup);
        live.run(2);
        assertThat(live.status().controller()).isIn("n6", "n7");
        cluster.restart(1);

        live.runUntil("the old disk serves", 30, () -> cluster.status(1).serving());
    }
}
