package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes that share data start without their disks. Of six, the first three hold the control group, and the rest a partition. */
class EmptyDisksTest extends Restoring {
    @ParameterizedTest
    @CsvSource({"3, 0, 0", "3, 0, 8000", "6, 0, 0", "6, 0, 8000", "6, 3, 0", "6, 3, 8000"})
    void aStaleNodeBesideTwoEmptyOnesIsNotTakenForCurrent(int nodes, int stale, int stopAfterMs) {
        List<SimulatedDisk.Copy> real = bootTwoEmptyBeside(nodes, stale, stopAfterMs);
        for (int node : List.of(stale + 1, stale + 2)) {
            assertThat(cluster.status(node).reasons()).anyMatch(reason -> reason.contains("have started empty"));
        }

        for (int node : List.of(stale + 1, stale + 2)) {
            restartOn(real, node);
            cluster.simulation().runFor(5_000);
        }
        cluster.awaitServing();

        send(2, 4, 1);
        assertEveryNodeCountsLoadsOfOne(4);
        assertNothingIsSetAside();
    }

    /** The way on if both disks are gone for good. Only what those two held is lost. */
    @ParameterizedTest
    @CsvSource({"3, 0, 0", "3, 0, 1", "6, 0, 5", "6, 3, 0"})
    void theRemovalOfOneOfThemEndsTheWait(int nodes, int survivor, int asked) {
        start(1, nodes);
        send(0, 3, 1);
        restartAllWithEmpty(survivor + 1, survivor + 2);
        cluster.simulation().runFor(10_000);

        stop(survivor + 2);
        cluster.simulation().runFor(3_000);
        cluster.simulation().await(cluster.gateway(asked).removeNode(cluster.id(survivor + 2)));
        cluster.addNode();
        cluster.awaitServing();

        send(3, 5, 1);
        assertEveryNodeCountsLoadsOfOne(5);
    }

    /** The first second's readings are on all three, and the next one's only on the disks that it returns. */
    private List<SimulatedDisk.Copy> bootTwoEmptyBeside(int nodes, int stale, int stopAfterMs) {
        start(1, nodes);
        save(1, 1);
        stop(stale);
        cluster.simulation().runFor(2_000);
        save(2, 1);
        cluster.simulation().runFor(stopAfterMs);
        List<SimulatedDisk.Copy> real = backUp();
        restartAllWithEmpty(stale + 1, stale + 2);
        cluster.simulation().runFor(20_000);
        return real;
    }
}
