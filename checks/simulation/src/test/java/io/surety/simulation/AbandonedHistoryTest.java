package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a cluster has gone back to a backup, a node starts on a directory from after that backup. */
class AbandonedHistoryTest extends Restoring {

    @ParameterizedTest
    @CsvSource({"3, 0", "5, 0", "5, 4"})
    void aBackupOfAHistoryThatWasGivenUpIsRefilled(int nodes, int node) {
        start(1, nodes);
        restore(node, giveUpAHistory().get(node));

        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    @Test
    void twoSuchBackupsDoNotOutvoteTheThirdNode() {
        start(1, 3);
        List<SimulatedDisk.Copy> givenUp = giveUpAHistory();
        restartAllWith(givenUp, 1, 2);

        cluster.simulation().runFor(20_000);
        assertRefuse("has gone back to", 1, 2);
        assertNothingIsSetAside();
        stop(2);
        cluster.simulation().runFor(3_000);
        empty(1);
        cluster.simulation().runFor(3_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(2)));
        assertGoesOn();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void itIsRefusedWhileTheOthersWaitForIt(int node) {
        start(1, 5);
        restartAllWith(giveUpAHistory(), node);

        cluster.simulation().runFor(20_000);
        assertRefuse("has gone back to", node);
        empty(node);
        assertGoesOn();
    }

    @Test
    void whatWasSetAsideCanBeGoneBackTo() {
        start(1, 3);
        List<SimulatedDisk.Copy> givenUp = giveUpAHistory();
        IntStream.range(0, 3).forEach(node -> restore(node, givenUp.get(node)));

        restartAll(node -> {
            SimulatedDisk disk = cluster.machine(node).disk();
            String identity = disk.paths().stream()
                    .filter(path -> path.startsWith("set-aside/") && path.endsWith("/identity"))
                    .findFirst()
                    .orElseThrow();
            disk.restore(disk.copy().only(identity.replace("identity", "")));
        });
        cluster.awaitServing();

        assertThat(sums(0, "total", 15).getLast()).isEqualTo(1_000L * HOMES * WINDOW_SECONDS);
    }

    @Test
    void anOldCopyOfTheSameHistoryIsRefilledToo() {
        start(1, 3);
        send(0, 5, 1);
        SimulatedDisk.Copy old = backUp().getFirst();
        restartAll(_ -> {});
        cluster.awaitServing();
        send(5, 8, 1);
        restore(0, old);

        assertThat(nodesThatHaveSetAside()).containsExactly(0);
        assertEveryNodeCountsLoadsOfOne(8);
    }

    /** In the history that was given up, it had replaced a control node, which had been removed. */
    @Test
    void aNodeThatJoinedAfterTheBackupComesBackEmpty() {
        start(1, 3);
        goBackToBeforeANodeWasReplaced();
        cluster.awaitServing();
        send(5, 17, 1);

        cluster.restart(3);
        cluster.awaitServing();

        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
        assertThat(cluster.status(3).nodes())
                .hasSize(4)
                .allMatch(node -> node.state().equals("up"));
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "4, 3"})
    void aDiskFromBeforeManyStartsOfTheClusterIsRefilled(int nodes, int node) {
        start(1, nodes);
        send(0, 2, 1);
        List<SimulatedDisk.Copy> old = backUp();
        for (int start = 0; start < 17; start++) {
            restartAll(_ -> {});
            cluster.awaitServing();
            cluster.simulation().runFor(3_000);
        }
        restartAllWith(old, node);
        cluster.simulation().runFor(30_000);

        assertThat(allReasons()).isEmpty();
        assertEveryNodeCountsLoadsOfOne(2);
    }

    /** The operator may go forward to the later backup after all, one node at a time. */
    @Test
    void itIsTakenOnceAllNodesHaveIt() {
        start(1, 3);
        List<SimulatedDisk.Copy> givenUp = giveUpAHistory();
        restartAllWith(givenUp, 0);
        cluster.simulation().runFor(5_000);
        restartOn(givenUp, 1, 2);
        cluster.awaitServing();

        assertThat(sums(0, "total", 15).getLast()).isEqualTo(1_000L * HOMES * WINDOW_SECONDS);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "5, 4"})
    void aBackupThatAnEarlierReleaseWroteIsRefilledToo(int nodes, int node) {
        start(1, nodes);
        SimulatedDisk.Copy givenUp = giveUpAHistory().get(node);
        stop(node);
        cluster.machine(node).disk().restore(givenUp);
        EarlierIdentityTest.writeAsAnEarlierRelease(cluster, node);
        cluster.restart(node);
        cluster.awaitServing();

        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    /** Nothing tells it from a later backup, and the directory that the node ran on meanwhile had caught up. */
    @Test
    void soIsARealDiskOfThatReleaseOnceItsNodeHasBeenRefilled() {
        start(1, 3);
        send(0, 2, 1);
        SimulatedDisk.Copy real = backUp().getFirst();
        restartAllWithEmpty(0);
        cluster.awaitServing();
        cluster.simulation().runFor(3_000);
        restartAll(node -> {
            if (node == 0) {
                cluster.machine(node).disk().restore(real);
                EarlierIdentityTest.writeAsAnEarlierRelease(cluster, node);
            }
        });
        cluster.awaitServing();

        assertThat(nodesThatHaveSetAside()).containsExactly(0);
        assertEveryNodeCountsLoadsOfOne(2);
    }

    /** Its version does not show that it is later. */
    @Test
    void soIsABackupFromJustAfterTheRestoredOne() {
        start(1, 3);
        restore(0, giveUpOneSecond());

        send(8, 10, 1);
        assertEveryNodeCountsLoadsOfOne(10);
    }

    private void empty(int node) {
        stop(node);
        cluster.machine(node).disk().wipe();
        cluster.restart(node);
    }

    private void assertGoesOn() {
        cluster.awaitServing();
        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }
}
