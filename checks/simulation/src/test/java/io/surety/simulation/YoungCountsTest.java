package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A range's owners boot without their disks before any of its slides is safe. */
class YoungCountsTest extends Restoring {
    @Test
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

    /** Nor does it matter whether the real disks had heard of the task, or how long the slip lasts. */
    @Test
    void alsoIfTheOwnersStopAsTheTaskIsAdded() {
        start(new SimulatedCluster(1, 6), withoutTasks(withPartitions(1)));
        List<SimulatedDisk.Copy> intact = backUp();
        declare(withPartitions(1));
        restartAllWithEmpty(3, 4, 5);
        cluster.simulation().runFor(5_000);
        send(0, 150, 1);
        restartOn(intact, 3, 4, 5);
        cluster.awaitServing();

        send(150, 152, 1);
        assertEveryNodeCountsLoadsOfOne(152);
    }

    @Test
    void andIfTheRangeWasAddedToOlderCounts() {
        start(new SimulatedCluster(1, 3), withPartitions(1));
        IntStream.range(0, 3).forEach(_ -> cluster.addNode());
        cluster.awaitServing();
        int ranges = rangeOwners().size();
        int second = 0;
        while (rangeOwners().size() == ranges && second < 60) {
            save(++second, 1);
            closeThrough(second);
            cluster.simulation().runFor(1_000);
        }
        assertThat(rangeOwners()).contains(Set.of("n4", "n5", "n6"));
        List<SimulatedDisk.Copy> intact = backUp();
        restartAllWithEmpty(3, 4, 5);
        cluster.simulation().runFor(5_000);
        send(second, second + 70, 1);
        restartOn(intact, 3, 4, 5);
        cluster.awaitServing();

        send(second + 70, second + 72, 1);
        assertEveryNodeCountsLoadsOfOne(second + 72);
    }

    @Test
    void theStatusSaysWhatToDoIfTheDisksAreGone() {
        start(new SimulatedCluster(1, 6), withPartitions(1));
        restartAllWithEmpty(3, 4, 5);
        cluster.simulation().runFor(30_000);
        assertThat(allReasons())
                .anyMatch(reason -> reason.matches(".* is on no disk.* delete all the stream's tasks.*"));

        deleteTasks();
        declare(withPartitions(1));
        cluster.awaitServing();

        send(0, 5, 1);
        assertEveryNodeCountsLoadsOfOne(5);
    }

    @Test
    void ownersThatAreEmptiedInTurnAreRefilled() {
        start(new SimulatedCluster(1, 6), withPartitions(1));
        IntStream.range(0, 6).forEach(node -> restore(node, emptyDisks().get(node)));

        send(0, 5, 1);
        assertThat(allReasons()).isEmpty();
        assertEveryNodeCountsLoadsOfOne(5);
    }

    private List<Set<String>> rangeOwners() {
        return cluster.status(0).streams().getFirst().valueRanges().stream()
                .map(range -> Set.copyOf(range.replicas()))
                .toList();
    }
}
