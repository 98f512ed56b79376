package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's clock is an hour off at a start, and is then mended. Old and later directories are still told apart. */
class OnceWrongClockTest extends Restoring {
    private static final long HOUR_MS = 3_600_000;
    private static final int KEPT_RESUMPTIONS = 16;

    @ParameterizedTest
    @CsvSource({"3, 2", "5, 0", "5, 4"})
    void aLaterBackupIsRefilledAfterOneStartAhead(int nodes, int node) {
        start(1, nodes);
        withClockOff(node, HOUR_MS, () -> restart(node));
        List<SimulatedDisk.Copy> kept = backUpAndRunOn();
        restart(node);
        restart(node);
        SimulatedDisk.Copy givenUp = backUpSettled().get(node);
        goBackTo(kept);

        assertIsRefilled(node, givenUp);
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "5, 0", "5, 4"})
    void soItIsIfTheClockWasBehindAtTheRestore(int nodes, int node) {
        start(1, nodes);
        List<SimulatedDisk.Copy> kept = backUpAndRunOn();
        restart(node);
        SimulatedDisk.Copy givenUp = backUpSettled().get(node);
        withClockOff(node, -HOUR_MS, () -> goBackTo(kept));

        assertIsRefilled(node, givenUp);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void andItStaysOutWhileTheOthersWaitForIt(int node) {
        start(1, 5);
        withClockOff(node, HOUR_MS, () -> restart(node));
        List<SimulatedDisk.Copy> kept = backUpAndRunOn();
        restart(node);
        restart(node);
        List<SimulatedDisk.Copy> givenUp = backUpSettled();
        goBackTo(kept);
        restartAllWith(givenUp, node);
        cluster.simulation().runFor(20_000);

        assertThat(cluster.status(node).reasons()).anyMatch(reason -> reason.contains("has gone back to"));
    }

    @Test
    void aLaterBackupOfAnotherNodeIsRefilled() {
        start(1, 3);
        withClockOff(0, HOUR_MS, () -> restart(0));
        List<SimulatedDisk.Copy> kept = backUpAndRunOn();
        restart(0);
        restart(0);
        SimulatedDisk.Copy givenUp = backUpSettled().get(2);
        goBackTo(kept);

        assertIsRefilled(2, givenUp);
    }

    /** Its last resumption was made by the node with the wrong clock, and all those since by others. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void aDiskFromBeforeManyStartsIsRefilled(int node) {
        start(1, 5);
        send(0, 2, 1);
        withClockOff(0, HOUR_MS, () -> {
            // Any control node may win an election.
            int starts = 0;
            do {
                restartCluster();
            } while (!cluster.id(0).equals(cluster.status(1).controller()) && ++starts < 20);
        });
        assertThat(cluster.status(1).controller()).isEqualTo(cluster.id(0));
        List<SimulatedDisk.Copy> old = backUp();
        cluster.simulation().await(cluster.gateway(1).drainNode(cluster.id(0), true));
        cluster.simulation().runFor(60_000);
        IntStream.range(0, KEPT_RESUMPTIONS).forEach(_ -> restartCluster());
        restartAllWith(old, node);
        cluster.simulation().runFor(30_000);

        assertThat(allReasons()).isEmpty();
        assertEveryNodeCountsLoadsOfOne(2);
    }

    /** Before they have a controller, the control nodes have only their own directories to judge it by. */
    @Test
    void aControlNodeOfTheGivenUpHistoryStaysOutIfTheClockWasBehindAtTheRestore() {
        start(1, 3);
        withClockOff(0, -HOUR_MS, () -> {
            goBackToBeforeANodeWasReplaced();
            cluster.awaitServing();
        });
        send(5, 17, 1);
        restartAll(_ -> {});
        cluster.simulation().runFor(30_000);
        cluster.simulation().requireNoHalt();

        assertThat(nodesThatHaveSetAside()).contains(3);
        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    private void withClockOff(int node, long ms, Runnable meanwhile) {
        cluster.machine(node).skewClock(ms);
        meanwhile.run();
        cluster.machine(node).skewClock(0);
    }

    private void restart(int node) {
        stop(node);
        cluster.restart(node);
        cluster.awaitServing();
    }

    private void restartCluster() {
        restartAll(_ -> {});
        cluster.awaitServing();
        cluster.simulation().runFor(3_000);
    }

    private List<SimulatedDisk.Copy> backUpSettled() {
        cluster.simulation().runFor(3_000);
        return backUp();
    }

    private void goBackTo(List<SimulatedDisk.Copy> kept) {
        restoreAll(kept);
        cluster.awaitServing();
        send(5, 17, 1);
    }

    private void assertIsRefilled(int node, SimulatedDisk.Copy givenUp) {
        restore(node, givenUp);

        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
        assertThat(nodesThatHaveSetAside()).contains(node);
    }
}
