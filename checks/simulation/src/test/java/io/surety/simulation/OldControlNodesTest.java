package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Redundancy;
import io.surety.platform.sim.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The control nodes boot on old copies by mistake, beside nodes on their own disks, and then go back to their own. */
class OldControlNodesTest extends Restoring {
    private static final String GONE_BACK = "has gone back to";

    @Test
    void aStreamOutlivesOneBootOnCopiesFromBeforeIt() {
        cluster = new SimulatedCluster(1, 6);
        cluster.simulation().runFor(3_000);
        List<SimulatedDisk.Copy> old = backUp();
        start(cluster);
        save(1, 1);
        List<SimulatedDisk.Copy> real = backUp();
        restartAllWith(old, 0, 1, 2);
        cluster.simulation().runFor(10_000);
        assertRefuse(GONE_BACK, 3, 4, 5);
        restartAllWith(real, 0, 1, 2);
        cluster.awaitServing();

        send(1, 5, 1);
        assertEveryNodeCountsLoadsOfOne(5);
    }

    @Test
    void aMovedPartitionOutlivesTwoBootsOnCopiesFromBeforeTheMove() {
        List<SimulatedDisk.Copy> old = backUpAndMove();
        List<SimulatedDisk.Copy> real = backUp();
        restartAllWith(old, 0, 1, 2);
        cluster.simulation().runFor(20_000);
        assertRefuse(GONE_BACK, 3, 4, 5, 6, 7, 8);
        restartAll(_ -> {});
        cluster.simulation().runFor(10_000);

        assertIsWholeAfterGoingBackTo(real);
    }

    @Test
    void norDoNodesThatRunOnMeanwhileDeleteIt() {
        List<SimulatedDisk.Copy> old = backUpAndMove();
        List<SimulatedDisk.Copy> real = backUp();
        restartOn(old, 0, 1, 2);
        cluster.simulation().runFor(10_000);
        assertThat(cluster.machine(3).haltCause()).hasMessageContaining("the control nodes have gone back");
        IntStream.range(3, cluster.size()).forEach(cluster::restart);
        cluster.simulation().runFor(10_000);

        assertIsWholeAfterGoingBackTo(real);
    }

    /** It would take the entries of that history for its own, or overwrite them. */
    @Test
    void norCanTheOldMapMoveItAgain() {
        List<SimulatedDisk.Copy> old = backUpAndMove();
        List<SimulatedDisk.Copy> real = backUp();
        restartAllWith(old, 0, 1, 2);
        cluster.simulation().runFor(10_000);
        stop(4);
        cluster.simulation().runFor(3_000);
        assertThatThrownBy(() -> cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(4))))
                .hasMessageContaining("was not removed");
        cluster.simulation().runFor(20_000);
        assertRefuse(GONE_BACK, 6, 7, 8);

        assertIsWholeAfterGoingBackTo(real);
    }

    /** As after a restore from copies that were made in turn. The other nodes have the logs of the first split's children. */
    @Test
    void aSplitIsMadeAgainOnceTheFirstOnesChildrenAreGivenUp() {
        start(new SimulatedCluster(1, 6), withoutTasks(withPartitions(1)));
        List<SimulatedDisk.Copy> old = backUp();
        declare(withoutTasks(withPartitions(2)));
        cluster.simulation().runFor(10_000);
        restartAllWith(old, 0, 1, 2);
        cluster.simulation().runFor(10_000);
        assertRefuse(GONE_BACK, 3, 4, 5);
        restartOn(emptyDisks(), 3, 4, 5);
        cluster.awaitServing();

        declare(withoutTasks(withPartitions(2)));
        cluster.simulation().runFor(10_000);

        declare(withPartitions(2));
        cluster.awaitServing();
        assertThat(allReasons()).isEmpty();
        send(0, 3, 1);
        assertEveryNodeCountsLoadsOfOne(3);
    }

    /** The partition is on the control nodes, and the counts are on the others. */
    @Test
    void whatWasCountedMeanwhileIsNotBelievedAfterwards() {
        start(new SimulatedCluster(1, 6), withPartitions(1));
        send(0, 2, 1);
        List<SimulatedDisk.Copy> old = backUp();
        send(2, 5, 1);
        List<SimulatedDisk.Copy> real = backUp();
        restartAllWith(old, 0, 1, 2);
        cluster.awaitServing();
        send(2, 5, 1_000);
        restartAllWith(real, 0, 1, 2);
        cluster.simulation().runFor(10_000);
        assertRefuse(GONE_BACK, 3, 4, 5);
        IntStream.of(3, 4, 5).forEach(node -> DirectoryTokensTest.restartUnchecked(cluster, node));
        cluster.simulation().runFor(30_000);
        assertThat(allReasons()).anyMatch(reason -> reason.contains("is on no disk"));

        deleteTasks();
        declare(withPartitions(1));
        cluster.awaitServing();
        send(5, 25, 1);

        List<Long> totals = sums(0, "total", 25);
        assertThat(totals.getLast()).isEqualTo(HOMES * WINDOW_SECONDS);
        assertThat(totals).allMatch(total -> total <= HOMES * WINDOW_SECONDS);
    }

    private List<SimulatedDisk.Copy> backUpAndMove() {
        start(new SimulatedCluster(1, 9, Redundancy.ONE), withoutTasks(withPartitions(2)));
        List<SimulatedDisk.Copy> old = backUp();
        drainTheLastPartition();
        save(1, 1);
        return old;
    }

    private void drainTheLastPartition() {
        for (String id :
                cluster.status(0).streams().getFirst().partitions().getLast().replicas()) {
            cluster.simulation().await(cluster.gateway(0).drainNode(id, true));
        }
        cluster.simulation().runFor(60_000);
    }

    private void assertIsWholeAfterGoingBackTo(List<SimulatedDisk.Copy> real) {
        restartAllWith(real, 0, 1, 2);
        cluster.simulation().runFor(20_000);
        assertThat(allReasons()).isEmpty();
        declare(withPartitions(2));
        send(1, 3, 1);
        assertEveryNodeCountsLoadsOfOne(3);
    }
}
