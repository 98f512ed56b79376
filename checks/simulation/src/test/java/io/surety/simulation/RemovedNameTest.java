package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A StatefulSet that grows again gives its new pod the name, and so the id, of the one that was removed. */
class RemovedNameTest {
    @Test
    @ExpectedToFail(value = "an id is removed for good", withExceptions = AssertionError.class)
    void aRemovedNameJoinsAgainOnAnEmptyDisk() {
        SimulatedCluster cluster = new SimulatedCluster(1, 4);
        cluster.machine(3).kill();
        cluster.simulation().runFor(10_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(3)));

        cluster.machine(3).disk().wipe();
        cluster.restart(3);
        cluster.simulation().runFor(20_000);

        assertThat(cluster.status(3).reasons()).isEmpty();
    }
}
