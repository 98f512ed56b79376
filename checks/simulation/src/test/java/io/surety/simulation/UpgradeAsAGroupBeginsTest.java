package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An earlier release is stopped when a partition is in the map, and has no log yet. */
class UpgradeAsAGroupBeginsTest extends Restoring {
    @Test
    void theChildrenOfASplitBegin() {
        start(new SimulatedCluster(1, 3), withPartitions(3));
        send(0, 3, 1);
        declare(withPartitions(6));
        for (int waitedMs = 0; waitedMs < 30_000 && partitions() == 3; waitedMs++) {
            cluster.simulation().runFor(1);
        }

        upgrade();

        assertThat(allReasons()).isEmpty();
        send(3, 40, 1);
        assertEveryNodeCountsLoadsOfOne(40);
        assertThat(partitions()).isGreaterThan(3);
    }

    private int partitions() {
        return cluster.status(0).streams().getFirst().partitions().size();
    }

    private void upgrade() {
        stop(0, 1, 2);
        IntStream.range(0, 3).forEach(node -> EarlierIdentityTest.writeAsAnEarlierRelease(cluster, node));
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.simulation().runFor(30_000);
    }
}
