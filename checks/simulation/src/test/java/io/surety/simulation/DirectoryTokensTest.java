package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedNetwork;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of stopped nodes, and starts that are cut short. Of six nodes, the first three hold the control group. */
class DirectoryTokensTest extends Restoring {
    /** More than a directory keeps. */
    private static final int MANY_STARTS = 70;

    static void restartUnchecked(SimulatedCluster cluster, int node) {
        cluster.machine(node).kill();
        cluster.machine(node).boot().disk().delete("lineage");
        cluster.machine(node).kill();
        cluster.restart(node);
    }

    /** No slide has closed since, so nothing but the tokens shows the loss. */
    @Test
    void copiesFromAnEarlierStopAreNotTakenForCurrent() {
        start(new SimulatedCluster(1, 6), withPartitions(2));
        List<SimulatedDisk.Copy> early = backUpAtAStop();
        save(1, 1);
        List<SimulatedDisk.Copy> latest = backUp();
        restartAllWith(early, 3, 4, 5);
        cluster.simulation().runFor(20_000);
        assertThat(cluster.status(3).reasons()).anyMatch(reason -> reason.contains("the directories that they had"));

        restartOn(latest, 3, 4, 5);

        assertGoesOnAfter(1);
    }

    /** The copy has its first token, but has not joined yet. */
    @Test
    void aCopyFromTheStartOfARefillHoldsNobodyUp() {
        start(1, 3);
        restartOn(emptyDisks(), 0);
        while (!cluster.machine(0).disk().paths().contains("lineage")) {
            cluster.simulation().runFor(1);
        }
        List<SimulatedDisk.Copy> early = List.of(cluster.machine(0).disk().copy());
        cluster.awaitServing();
        restore(0, emptyDisks().getFirst());
        send(0, 5, 1);

        restartAllWith(early, 0);
        assertGoesOnAfter(5);
    }

    @Test
    void twoOldCopiesDoNotElectAStaleThird() {
        start(1, 3);
        List<SimulatedDisk.Copy> early = backUpAtAStop();
        stop(0);
        cluster.simulation().runFor(2_000);
        save(1, 1);
        List<SimulatedDisk.Copy> latest = backUp();
        restartAllWith(early, 1, 2);
        cluster.simulation().runFor(20_000);
        assertRefuse("older directory", 1, 2);
        assertRefuse("has seen n2, n3 run on later directories", 0);
        assertNothingIsSetAside();

        restartOn(latest, 1);

        assertGoesOnAfter(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aLaterCopyStaysOutOfARestore(int node) {
        start(1, 6);
        List<SimulatedDisk.Copy> kept = backUpAtAStop();
        send(0, 3, 1_000);
        restartAllWith(
                kept, IntStream.range(0, 6).filter(other -> other != node).toArray());
        cluster.simulation().runFor(20_000);
        assertRefuse(node == 0 ? "run on later directories" : "has gone back to", node);
        assertNothingIsSetAside();

        restartOn(kept, node);

        assertGoesOnAfter(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void anOldDiskIsRefilledWheneverPowerFailsInItsStart(int node) {
        start(1, 4);
        List<SimulatedDisk.Copy> old = backUpAtAStop();
        send(0, 2, 1);
        for (int afterMs = 0; afterMs < 2_000; afterMs += 1 + afterMs / 5) {
            restartOn(old, node);
            losePowerAfter(afterMs, node);
            awaitWhole();
        }

        assertGoesOnAfter(2);
    }

    /** Without its lineage, the log that is left would be let in unchecked. */
    @Test
    void settingAsideIsFinishedIfPowerFailsHalfwayThrough() {
        start(1, 3);
        SimulatedDisk.Copy givenUp = giveUpAHistory().getFirst();
        stop(0);
        cluster.machine(0).disk().restore(givenUp);
        cluster.machine(0).boot().disk().move("lineage", "set-aside/moving/lineage");
        losePowerAfter(0, 0);

        assertGoesOnAfter(17);
        assertThat(cluster.machine(0).disk().paths()).anyMatch(path -> path.matches("set-aside/[-0-9]+/raft/.*"));
    }

    @Test
    void copiesThatWereMadeInTurnStartOnlyIfTheyAreDeclaredToFit() {
        start(1, 3);
        send(0, 2, 1);
        List<SimulatedDisk.Copy> inTurn = new ArrayList<>();
        for (int node = 0; node < 3; node++) {
            inTurn.add(backUp().get(node));
            losePowerAfter(0, node);
            awaitWhole();
        }
        restoreAll(inTurn);
        cluster.simulation().runFor(10_000);
        assertRefuse("older directory", 0, 1);

        IntStream.range(0, 3).forEach(node -> restartUnchecked(cluster, node));
        cluster.simulation().runFor(10_000);
        deleteTasks();
        declare(MANIFEST);

        assertGoesOnAfter(2);
        assertNothingIsSetAside();
    }

    @Test
    void intactDisksOutliveACrashLoopOfTheWholeCluster() {
        start(1, 4);
        send(0, 2, 1);
        for (int afterMs = 0; afterMs < 3_000; afterMs += 1 + afterMs / 12) {
            losePowerAfter(afterMs, 0, 1, 2, 3);
        }

        assertGoesOnAfter(2);
        assertNothingIsSetAside();
    }

    /** The controller lists its token as whole, and the node hears that only after many more starts. */
    @Test
    void soDoesOneWhoseListingWasNeverAnswered() {
        start(1, 4);
        send(0, 2, 1);
        SimulatedNetwork network = cluster.simulation().network();
        network.eavesdrop((_, message) -> {
            if (new String(message, StandardCharsets.ISO_8859_1).contains("\"whole\":true")) {
                IntStream.range(0, 3)
                        .forEach(node -> network.cut(
                                cluster.machine(node).address(),
                                cluster.machine(3).address()));
            }
        });
        losePowerAfter(0, 3);
        cluster.simulation().runFor(5_000);
        assertThat(cluster.status(3).serving()).isFalse();
        IntStream.range(0, MANY_STARTS).forEach(_ -> losePowerAfter(100, 3));
        network.eavesdrop((_, _) -> {});
        network.healAll();
        IntStream.range(0, MANY_STARTS).forEach(_ -> losePowerAfter(300, 3));

        assertGoesOnAfter(2);
        assertNothingIsSetAside();
    }

    /** Its counts are believed only up to the marks of the restore, which the latest resumptions no longer have. */
    @Test
    void aLaterCopyOfARunningNodeDropsItsCountsAfterManyStartsWithoutIt() {
        start(new SimulatedCluster(1, 6), withPartitions(1));
        List<SimulatedDisk.Copy> early = backUpAndRunOn();
        stop(0, 1, 2, 3, 4, 5);
        restartOn(early, 0, 1, 2, 3, 4);
        cluster.awaitServing();
        send(5, 15, 1);
        IntStream.range(0, 20).forEach(_ -> losePowerAfter(3_000, 0, 1, 2, 3, 4));
        cluster.restart(5);
        awaitWhole();
        stop(3, 4);

        assertGoesOnAfter(15);
    }

    private List<SimulatedDisk.Copy> backUpAtAStop() {
        List<SimulatedDisk.Copy> copies = backUp();
        restartAll(_ -> {});
        awaitWhole();
        return copies;
    }

    private void awaitWhole() {
        cluster.awaitServing();
        cluster.simulation().runFor(3_000);
    }

    private void losePowerAfter(int ms, int... nodes) {
        cluster.simulation().runFor(ms);
        cluster.simulation().requireNoHalt();
        IntStream.of(nodes).forEach(node -> cluster.machine(node).powerLoss());
        IntStream.of(nodes).forEach(cluster::restart);
    }

    private void assertGoesOnAfter(int second) {
        cluster.awaitServing();
        send(second, second + 3, 1);
        assertEveryNodeCountsLoadsOfOne(second + 3);
    }
}
