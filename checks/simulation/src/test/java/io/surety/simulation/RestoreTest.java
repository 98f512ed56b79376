package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedNetwork;
import io.surety.storage.SegmentLimits;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes go back to backups that do not fit together, and must still give the results of the readings that they hold. */
class RestoreTest extends Restoring {
    @ParameterizedTest
    @CsvSource({"1, 5", "2, 5", "3, 5", "1, 6", "2, 7"})
    void feedsThatWereCopiedAfterTheLogsAreNotBelieved(long seed, int pauseAt) {
        start(seed, 3);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        if (pauseAt > 5) {
            send(5, pauseAt, 1_000);
        }
        // Long enough for checkpoints to be taken.
        cluster.simulation().runFor(20_000);
        send(pauseAt, 15, 1_000);
        List<SimulatedDisk.Copy> late = backUp();
        restartAll(node -> cluster.machine(node).disk().restore(early.get(node).with("feeds/", late.get(node))));
        cluster.awaitServing();

        send(5, 8, 1);
        // The checkpoints would now be behind, and so be used.
        restartAll(_ -> {});
        cluster.awaitServing();
        send(8, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norAreTheyWhereASnapshotSkipsThem(boolean comparisonIsLost) {
        start(new SimulatedCluster(1, 3, new FileSizes(4 << 10, 1 << 10, SegmentLimits.DEFAULT)));
        List<SimulatedDisk.Copy> early = backUpAndRunOn();
        SimulatedDisk.Copy late = backUp().getFirst();
        restoreAll(early);
        cluster.awaitServing();
        // As if this node had lagged from its start, until the others had cut their logs.
        stop(0);
        SimulatedDisk.Copy lagging = backUp().getFirst();
        cluster.simulation().runFor(2_000);
        send(5, 15, 1);
        cluster.simulation().runFor(20_000);
        if (comparisonIsLost) {
            isolateAtTheFirstReadOfBlocks(0);
        }
        restore(0, lagging.with("feeds/blocks", late).with("feeds/globals", late));

        send(15, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    /** It holds no partition, so nothing waits for it, and the safe mark passes the backup while it is down. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void aRangeOwnerThatWasCopiedLaterAndStartsLateDropsItsLaterCounts(int owner) {
        start(new SimulatedCluster(1, 6), withPartitions(1));
        assertThat(cluster.status(0)
                        .streams()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .replicas())
                .doesNotContain(cluster.id(owner));
        List<SimulatedDisk.Copy> early = backUpAndRunOn();
        SimulatedDisk.Copy late = backUp().get(owner);
        restoreAll(early);
        stop(owner);
        cluster.awaitServing();
        send(5, 15, 1);
        restore(owner, late);

        send(15, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    /** As when machines come back from a power cut with their volumes not mounted. With 0 slides, no mark has moved. */
    @ParameterizedTest
    @CsvSource({"3, 5", "3, 0", "0, 5"})
    void intactDisksAreKeptAfterTheirNodesHaveOnceBootedWithoutThem(int firstEmpty, int closed) {
        start(1, 6);
        send(0, closed, 1);
        save(closed + 1, 1);
        cluster.simulation().runFor(5_000);
        List<SimulatedDisk.Copy> intact = backUp();
        int[] empty = {firstEmpty, firstEmpty + 1, firstEmpty + 2};
        restartAllWithEmpty(empty);
        cluster.simulation().runFor(30_000);
        for (int node : empty) {
            assertThat(cluster.status(node).reasons()).anyMatch(reason -> reason.contains("its log, which none of"));
        }
        stop(empty);
        cluster.simulation().runFor(2_000);
        restartOn(intact, empty);
        cluster.awaitServing();

        send(closed + 1, 12, 1);
        assertEveryNodeCountsLoadsOfOne(12);
    }

    /** Slides close meanwhile, and the counts that are made of them go with the empty directories. */
    @Test
    void tasksGoOnAfterARangesOwnersHaveOnceBootedWithoutTheirDisks() {
        start(new SimulatedCluster(1, 6), withPartitions(1));
        send(0, 5, 1);
        List<SimulatedDisk.Copy> intact = backUp();
        restartAllWithEmpty(3, 4, 5);
        cluster.simulation().runFor(5_000);
        send(5, 10, 1);
        restartOn(intact, 3, 4, 5);
        cluster.awaitServing();

        send(10, 12, 1);
        assertEveryNodeCountsLoadsOfOne(12);
    }

    /** Its ranges would keep the counts of readings that its rows no longer have. */
    @Test
    void aPartitionWhoseCopiesAreAllOlderThanItsCountsWaitsForTheLatest() {
        start(1, 6);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        send(5, 10, 1);
        List<SimulatedDisk.Copy> late = backUp();
        restartAll(node -> cluster.machine(node).disk().restore((node < 3 ? late : early).get(node)));
        cluster.simulation().runFor(30_000);
        assertThat(allReasons())
                .anyMatch(reason -> reason.contains("has lost the readings after slide " + (START + 5)));

        restartAllWith(late, 3, 4, 5);
        cluster.awaitServing();

        send(10, 12, 1);
        assertEveryNodeCountsLoadsOfOne(12);
    }

    @Test
    void tasksGoOnOnceAddedAgainWhereCopiesOfDifferentAgesLeaveAHole() {
        start(1, 5);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        send(5, 10, 1);
        SimulatedDisk.Copy late = backUp().getFirst();
        restartAll(node -> cluster.machine(node).disk().restore(node == 0 ? late : early.get(node)));
        cluster.simulation().runFor(30_000);
        assertThat(allReasons())
                .anyMatch(reason -> reason.matches(".* is on no disk.* delete all the stream's tasks.*"))
                .noneMatch(reason -> reason.contains("from a peer"));

        deleteTasks();
        declare(MANIFEST);
        cluster.awaitServing();

        send(10, 25, 1);
        List<Long> totals = sums(0, "total", 25);
        assertThat(totals.getLast()).isEqualTo(HOMES * WINDOW_SECONDS);
        assertEveryNodeGives(totals);
    }

    @Test
    void nodesServeOnceTheStreamIsAddedAgainWhereNoCopyCaughtWhatASnapshotNames() {
        start(new SimulatedCluster(1, 3, new FileSizes(4 << 10, 1 << 10, SegmentLimits.DEFAULT)));
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        send(5, 15, 1);
        cluster.simulation().runFor(20_000);
        List<SimulatedDisk.Copy> late = backUp();
        restartAll(node -> cluster.machine(node).disk().restore(late.get(node).with("feeds/", early.get(node))));
        cluster.simulation().runFor(30_000);
        assertThat(allReasons())
                .anyMatch(reason -> reason.matches(".* is on no disk.* delete the stream and its tasks.*"))
                .noneMatch(reason -> reason.contains("from a peer"));

        deleteTasks();
        cluster.simulation().await(cluster.gateway(0).deleteStream("readings"));
        start(cluster);
        cluster.awaitServing();

        send(0, 5, 1);
        assertEveryNodeCountsLoadsOfOne(5);
    }

    /** The controller lists it at its first request, which must not count as a run on another directory. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterCopyJoinsAlthoughItsFirstReplyIsLost(boolean restarts) {
        start(1, 6);
        List<SimulatedDisk.Copy> early = backUp();
        cluster.simulation().runFor(5_000);
        restartAllWith(early, 0, 1, 2);
        stop(5);
        cluster.simulation().runFor(5_000);
        SimulatedNetwork network = cluster.simulation().network();
        network.eavesdrop((to, message) -> {
            if (new String(message, StandardCharsets.ISO_8859_1).contains("first_version")) {
                network.cut(to, cluster.machine(5).address());
            }
        });
        cluster.restart(5);
        cluster.simulation().runFor(8_000);
        if (restarts) {
            stop(5);
            cluster.restart(5);
        }
        network.eavesdrop((_, _) -> {});
        network.healAll();
        cluster.awaitServing();

        assertNothingIsSetAside();
    }

    private void isolateAtTheFirstReadOfBlocks(int node) {
        SimulatedNetwork network = cluster.simulation().network();
        network.eavesdrop((_, message) -> {
            if (new String(message, StandardCharsets.ISO_8859_1).contains("feed.read\0")) {
                network.eavesdrop((_, _) -> {});
                network.isolate(cluster.machine(node).address());
                cluster.simulation().schedule(3_000, network::healAll);
            }
        });
    }
}
