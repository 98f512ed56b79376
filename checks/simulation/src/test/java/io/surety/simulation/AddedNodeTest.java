package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node starts on its own directory, together with nodes whose directories are from before it was added. */
class AddedNodeTest extends Restoring {
    /** Who hears of whom first is a race. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aNodeThatJoinedAfterTheBackupDoesNotUndoTheRestore(long seed) {
        start(seed, 3);
        goBackToBeforeANodeWasReplaced();
        cluster.restart(3);

        assertGoesOnFromTheBackup();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2", "0", "0 1", "1 2"})
    void norIfSomeRestoredNodesStartLate(String nodes) {
        int[] late = Arrays.stream(nodes.split(" ")).mapToInt(Integer::parseInt).toArray();
        start(1, 3);
        goBackToBeforeANodeWasReplaced();
        stop(late);
        cluster.restart(3);
        cluster.simulation().runFor(15_000);
        IntStream.of(late).forEach(cluster::restart);

        assertGoesOnFromTheBackup();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void norDoNodesThatWereGivenOnlyPartitions(long seed) {
        start(seed, 3);
        List<SimulatedDisk.Copy> kept = backUpAndRunOn();
        cluster.addNode();
        cluster.addNode();
        cluster.simulation().runFor(60_000);
        restartAllWith(kept, 0, 1, 2);

        assertGoesOnFromTheBackup();
    }

    @Test
    void oneOldCopyIsRefilledByIt() {
        restartOn(replaceTheThirdNodeAndStop(), 0);
        cluster.restart(1);
        cluster.restart(3);

        assertGoesOnFromTheLatest();
    }

    @Test
    void besideTwoItWaitsUntilOneIsOnItsLatestDirectory() {
        List<SimulatedDisk.Copy> old = replaceTheThirdNodeAndStop();
        List<SimulatedDisk.Copy> latest = backUp();
        startBesideTwo(old);
        restartOn(latest, 0);

        assertGoesOnFromTheLatest();
    }

    @Test
    void aRemovalOfOneNamesTheOther() {
        startBesideTwo(replaceTheThirdNodeAndStop());
        stop(0);
        cluster.simulation().runFor(3_000);
        assertThatThrownBy(() -> cluster.simulation().await(cluster.gateway(3).removeNode(cluster.id(0))))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT))
                .hasMessageContainingAll("was not removed", cluster.id(1) + " waits on an old copy");
        restartOn(emptyDisks(), 1);

        assertGoesOnOnceTheFirstIsRemoved();
    }

    @Test
    void orOneIsEmptiedAndTheOtherRemoved() {
        startBesideTwo(replaceTheThirdNodeAndStop());
        stop(0);
        restartOn(emptyDisks(), 1);

        assertGoesOnOnceTheFirstIsRemoved();
    }

    private void assertGoesOnOnceTheFirstIsRemoved() {
        cluster.simulation().runFor(3_000);
        cluster.simulation().await(cluster.gateway(3).removeNode(cluster.id(0)));

        assertGoesOnFromTheLatest();
    }

    /** Runs to second 15, and returns copies from before the fourth node was added. */
    private List<SimulatedDisk.Copy> replaceTheThirdNodeAndStop() {
        start(1, 3);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> old = backUp();
        stop(2);
        cluster.addNode();
        send(5, 15, 1);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(2)));
        cluster.simulation().runFor(60_000);
        stop(0, 1, 3);
        return old;
    }

    private void startBesideTwo(List<SimulatedDisk.Copy> old) {
        restartOn(old, 0, 1);
        cluster.restart(3);
        cluster.simulation().runFor(20_000);
        assertThat(cluster.status(3).reasons()).anyMatch(reason -> reason.contains("from before it was added"));
    }

    private void assertGoesOnFromTheBackup() {
        cluster.simulation().runFor(30_000);
        assertThat(allReasons()).isEmpty();
        assertThat(cluster.status(0).tasks())
                .map(ClusterStatus.TaskStatus::newest)
                .containsExactly(START + 5, START + 5);
        send(5, 17, 1);
        assertEveryNodeCountsLoadsOfOne(17);
    }

    private void assertGoesOnFromTheLatest() {
        cluster.awaitServing();
        assertNothingIsSetAside();
        send(15, 17, 1);
        assertEveryNodeCountsLoadsOfOne(17);
    }
}
