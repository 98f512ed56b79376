package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A partition is on n1, n4 and n5, and only the last two have its newest readings. The control group is not affected. */
class RemovalNamesItsLossTest extends Restoring {
    @BeforeEach
    void form() {
        start(new SimulatedCluster(1, 5), withPartitions(10));
        send(0, 2, 1);
    }

    @Test
    void besideANodeThatHasJoinedOnAnEmptyDisk() {
        assertThat(lossesOnceTheFourthIsOn(emptyDisks()))
                .anyMatch(loss -> loss.matches(
                        ".*readings loses whatever only n[45] and n[45] held, and goes on from the copy on n1"));
    }

    @Test
    void besideOneOnAnOldCopy() {
        assertThat(lossesOnceTheFourthIsOn(backUp())).anyMatch(loss -> loss.matches(".*readings loses .*n4.*"));
    }

    @Test
    void besideAnOldCopyThatNoControllerHasSeen() {
        List<SimulatedDisk.Copy> old = backUp();
        save(3, 1);
        stop(1);
        stop(2);
        restartOn(old, 3);
        cluster.restart(1);
        cluster.simulation().runFor(15_000);

        assertThat(cluster.simulation().await(cluster.gateway(0).removeNodes(List.of("n3"), true)))
                .anyMatch(loss -> loss.matches(".*readings loses whatever only n3 still held, if .*n4.*"));
    }

    @Test
    void butNoneWhileTheOthersRun() {
        stop(4);
        cluster.simulation().runFor(5_000);

        assertThat(dryRun()).isEmpty();
    }

    private List<String> lossesOnceTheFourthIsOn(List<SimulatedDisk.Copy> disks) {
        stop(0);
        cluster.simulation().runFor(3_000);
        save(3, 1);
        stop(4);
        restartOn(disks, 3);
        cluster.restart(0);
        cluster.simulation().runFor(15_000);
        return dryRun();
    }

    private List<String> dryRun() {
        return cluster.simulation().await(cluster.gateway(1).removeNodes(List.of("n5"), true));
    }
}
