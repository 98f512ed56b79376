package io.surety.simulation;

import io.surety.platform.sim.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A range's owners boot without their disks before any of its slides is safe. */
class YoungCountsTest extends Restoring {
    @Test
    @ExpectedToFail(
            value = "until a slide is safe, an empty disk is as whole as the real one, so the mark follows it",
            withExceptions = IllegalStateException.class)
    void tasksGoOnOnceTheDisksAreBack() {
        start(new SimulatedCluster(1, 6), withPartitions(1));
        List<SimulatedDisk.Copy> intact = backUp();
        restartAllWithEmpty(3, 4, 5);
        cluster.simulation().runFor(5_000);
        send(0, 10, 1);
        restartOn(intact, 3, 4, 5);
        cluster.awaitServing();

        send(10, 12, 1);
        assertEveryNodeCountsLoadsOfOne(12);
    }
}
