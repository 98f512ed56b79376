package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        restartAll(node -> {
            if (node > 0) {
                cluster.machine(node).disk().restore(givenUp.get(node));
            }
        });

        assertWaitsUntilEmptied(1, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void itIsRefusedWhileTheOthersWaitForIt(int node) {
        start(1, 5);
        SimulatedDisk.Copy givenUp = giveUpAHistory().get(node);
        restartAll(each -> {
            if (each == node) {
                cluster.machine(node).disk().restore(givenUp);
            }
        });

        assertWaitsUntilEmptied(node);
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
    void anOldCopyOfTheSameHistoryIsNotSetAside() {
        start(1, 3);
        send(0, 5, 1);
        SimulatedDisk.Copy old = backUp().getFirst();
        restartAll(_ -> {});
        cluster.awaitServing();
        send(5, 8, 1);
        restore(0, old);

        assertThat(cluster.machine(0).disk().paths()).noneMatch(path -> path.startsWith("set-aside"));
        assertEveryNodeCountsLoadsOfOne(8);
    }

    /** In the history that was given up, it had replaced a control node, which had been removed. */
    @Test
    void aNodeThatJoinedAfterTheBackupComesBackEmpty() {
        start(1, 3);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> kept = backUp();
        cluster.machine(2).kill();
        int added = cluster.addNode();
        send(5, 15, 1_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(2)));
        cluster.simulation().runFor(60_000);
        List.of(0, 1, added).forEach(node -> cluster.machine(node).kill());
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).disk().restore(kept.get(node)));
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.awaitServing();
        send(5, 17, 1);

        cluster.restart(added);
        cluster.awaitServing();

        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
        assertThat(cluster.status(added).nodes())
                .hasSize(4)
                .allMatch(node -> node.state().equals("up"));
    }

    /** The third node had been down, so the history goes back to its disk, although nobody has restored anything. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void realDisksAreNotSetAsideAfterOneBootOfTwoNodesWithoutThem(boolean together) {
        start(1, 3);
        save(1, 1);
        cluster.machine(0).kill();
        cluster.simulation().runFor(2_000);
        save(2, 1);
        cluster.simulation().runFor(8_000);
        List<SimulatedDisk.Copy> real = backUp();
        List.of(1, 2).forEach(node -> cluster.machine(node).kill());
        List.of(1, 2).forEach(node -> cluster.machine(node).disk().wipe());
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.awaitServing();
        cluster.simulation().runFor(2_000);

        if (together) {
            restartAll(node -> {
                if (node > 0) {
                    cluster.machine(node).disk().restore(real.get(node));
                }
            });
        } else {
            cluster.machine(1).kill();
            cluster.machine(1).disk().restore(real.get(1));
            cluster.restart(1);
        }
        cluster.simulation().runFor(20_000);
        assertThat(cluster.status(1).reasons()).anyMatch(reason -> reason.contains("so keep it"));
        restartAll(node -> {
            if (node == 0) {
                cluster.machine(node).disk().wipe();
            } else if (node == 2) {
                cluster.machine(node).disk().restore(real.get(node));
            }
        });
        cluster.awaitServing();

        for (int node = 0; node < 3; node++) {
            assertThat(cluster.machine(node).disk().paths()).noneMatch(path -> path.startsWith("set-aside"));
        }
        send(2, 4, 1);
        assertEveryNodeCountsLoadsOfOne(4);
    }

    /** In some seeds a node's join is in the very change that begins the era. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void otherNodesTakeNoPartInThatBoot(long seed) {
        List<SimulatedDisk.Copy> real = bootTwoControlNodesOfSixWithoutTheirDisks(seed);
        for (int node = 3; node < 6; node++) {
            assertThat(cluster.status(node).reasons())
                    .anyMatch(reason -> reason.contains("control nodes have gone back"));
        }
        restartAll(node -> {
            if (node == 0) {
                cluster.machine(node).disk().wipe();
            } else if (node < 3) {
                cluster.machine(node).disk().restore(real.get(node));
            }
        });
        cluster.awaitServing();

        send(3, 5, 1);
        assertEveryNodeCountsLoadsOfOne(5);
    }

    /** That is the way on if the two disks are gone for good. */
    @Test
    void theyDoOnceTheControlNodesAreStartedAgainAsTheyAre() {
        var _ = bootTwoControlNodesOfSixWithoutTheirDisks(1);
        restartAll(_ -> {});
        cluster.simulation().runFor(20_000);

        assertThat(allReasons()).noneMatch(reason -> reason.contains("control nodes have gone back"));
        deleteTasks();
        cluster.awaitServing();
    }

    private List<SimulatedDisk.Copy> bootTwoControlNodesOfSixWithoutTheirDisks(long seed) {
        start(seed, 6);
        cluster.machine(0).kill();
        cluster.simulation().runFor(2_000);
        send(0, 3, 1);
        List<SimulatedDisk.Copy> real = backUp();
        IntStream.range(1, 6).forEach(node -> cluster.machine(node).kill());
        List.of(1, 2).forEach(node -> cluster.machine(node).disk().wipe());
        IntStream.range(0, 6).forEach(cluster::restart);
        cluster.simulation().runFor(20_000);
        return real;
    }

    @Test
    @ExpectedToFail(
            value = "a directory that shares none of the last 16 eras is taken for a later one",
            withExceptions = AssertionError.class)
    void aDiskFromBeforeManyStartsOfTheClusterIsRefilled() {
        start(1, 3);
        send(0, 2, 1);
        SimulatedDisk.Copy old = backUp().get(2);
        for (int start = 0; start < 17; start++) {
            restartAll(_ -> {});
            cluster.awaitServing();
            cluster.simulation().runFor(3_000);
        }
        restartAll(node -> {
            if (node == 2) {
                cluster.machine(node).disk().restore(old);
            }
        });
        cluster.simulation().runFor(30_000);

        assertThat(allReasons()).isEmpty();
        assertEveryNodeCountsLoadsOfOne(2);
    }

    /** The operator may go forward to the later backup after all, one node at a time. */
    @Test
    void itIsTakenOnceAllNodesHaveIt() {
        start(1, 3);
        List<SimulatedDisk.Copy> givenUp = giveUpAHistory();
        restartAll(node -> {
            if (node == 0) {
                cluster.machine(node).disk().restore(givenUp.get(node));
            }
        });
        cluster.simulation().runFor(5_000);
        List.of(1, 2).forEach(node -> cluster.machine(node).kill());
        List.of(1, 2).forEach(node -> cluster.machine(node).disk().restore(givenUp.get(node)));
        List.of(1, 2).forEach(cluster::restart);
        cluster.awaitServing();

        assertThat(sums(0, "total", 15).getLast()).isEqualTo(1_000L * HOMES * WINDOW_SECONDS);
    }

    @Test
    @ExpectedToFail(
            value = "a backup that an earlier release wrote does not say which history it is of",
            withExceptions = AssertionError.class)
    void aBackupWithNoProvenanceIsRefilledToo() {
        start(1, 3);
        SimulatedDisk.Copy givenUp = giveUpAHistory().getFirst();
        restore(0, givenUp.with("provenance", givenUp.only("nothing/")));

        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    private void assertWaitsUntilEmptied(int... nodes) {
        cluster.simulation().runFor(20_000);
        for (int node : nodes) {
            assertThat(cluster.status(node).reasons()).anyMatch(reason -> reason.contains("has gone back to"));
        }
        for (int node : nodes) {
            cluster.machine(node).kill();
            cluster.machine(node).disk().wipe();
            cluster.restart(node);
        }
        cluster.awaitServing();
        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    /** Takes all nodes back to an earlier backup, runs to second 17, and returns the later backup. */
    private List<SimulatedDisk.Copy> giveUpAHistory() {
        send(0, 5, 1);
        List<SimulatedDisk.Copy> kept = backUp();
        send(5, 15, 1_000);
        List<SimulatedDisk.Copy> givenUp = backUp();
        restartAll(node -> cluster.machine(node).disk().restore(kept.get(node)));
        cluster.awaitServing();
        send(5, 17, 1);
        return givenUp;
    }
}
