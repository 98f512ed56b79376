package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.FileSizes;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.storage.SegmentLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes start on directories that do not fit together, in ways that neither versions nor clocks show. */
class UnnoticedRestoresTest extends Restoring {

    @Test
    void twoControlNodesThatJoinedAfterTheBackupDoNotUndoTheRestore() {
        start(1, 3);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> kept = backUp();
        send(5, 15, 1_000);
        replace(2);
        replace(1);
        stop(3, 4);
        restartOn(kept, 0, 1, 2);
        cluster.restart(3);
        cluster.restart(4);
        cluster.simulation().runFor(30_000);

        assertThat(allReasons()).isEmpty();
        assertThat(cluster.status(0).tasks())
                .map(ClusterStatus.TaskStatus::newest)
                .containsExactly(START + 5, START + 5);
    }

    @Test
    void aBackupWithASnapshotFromJustAfterTheRestoredOneIsRefilled() {
        for (long seed = 1; seed <= 4; seed++) {
            start(new SimulatedCluster(seed, 3, new FileSizes(4 << 10, 1 << 8, SegmentLimits.DEFAULT)));
            restore(0, giveUpOneSecond());

            send(8, 10, 1);
            assertEveryNodeCountsLoadsOfOne(10);
        }
    }

    @Test
    void aBackupOfAnEarlierReleaseIsRefilledWhileTheOthersWaitForIt() {
        start(1, 5);
        SimulatedDisk.Copy givenUp = giveUpAHistory().get(4);
        restartAll(node -> {
            if (node == 4) {
                cluster.machine(node).disk().restore(givenUp);
                EarlierIdentityTest.writeAsAnEarlierRelease(cluster, node);
            }
        });
        cluster.awaitServing();

        assertThat(cluster.machine(4).disk().paths()).anyMatch(path -> path.startsWith("set-aside"));
        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    @Test
    void copiesThatLackOnlyTheLastSecondAreNoticed() {
        start(1, 6);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        save(6, 1);
        closeThrough(6);
        cluster.simulation().runFor(300);
        List<SimulatedDisk.Copy> late = backUp();
        restartAll(node -> cluster.machine(node).disk().restore((node < 3 ? late : early).get(node)));

        assertWaitsOrCountsTheFirst(6);
    }

    private void replace(int node) {
        cluster.addNode();
        cluster.awaitServing();
        stop(node);
        cluster.simulation().runFor(5_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(node)));
        cluster.simulation().runFor(60_000);
    }
}
