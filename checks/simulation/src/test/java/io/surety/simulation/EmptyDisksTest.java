package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.KeptBatches;
import io.surety.api.Redundancy;
import io.surety.platform.sim.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that share data start without their disks. Of six, the first three hold the control group, and the rest a partition. */
class EmptyDisksTest extends Restoring {
    private static final KeptBatches.Space SPACE = new KeptBatches.Space(KeptBatches.Shelf.READINGS, 1L << 30);
    private static final int PAGE_BYTES = 300_000;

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
        // The second had been refilled from the first by the time that its own disk came back.
        assertThat(nodesThatHaveSetAside()).isSubsetOf(stale + 2);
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

    /** The nodes that run on have a later version of the control state than the survivor, of the history that is given up. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItDoesWhereTheSurvivingControlNodeWasBehindTheNodesThatRunOn(boolean wasOnlyCutOff) {
        start(new SimulatedCluster(1, 6), withoutTasks(withPartitions(2)));
        if (wasOnlyCutOff) {
            cluster.simulation().network().isolate(cluster.machine(0).address());
        } else {
            stop(0);
        }
        cluster.simulation().runFor(90_000);
        restartOn(emptyDisks(), 1, 2);
        cluster.simulation().network().healAll();
        restartStopped(0);
        cluster.simulation().runFor(10_000);

        stop(2);
        cluster.simulation().runFor(3_000);
        // The node that is asked may be among those that stop.
        var _ = cluster.gateway(0).removeNode(cluster.id(2));
        for (int second = 0; second < 10; second++) {
            cluster.simulation().runFor(1_000);
            restartStopped(0, 1, 3, 4, 5);
        }
        cluster.simulation().runFor(20_000);

        assertThat(allReasons()).isEmpty();
        assertThat(cluster.status(5).nodes()).noneMatch(node -> node.state().equals("unreachable"));
    }

    @Test
    void nothingIsKeptWhileAllThreeNodesOfTheKeptMessagesRunEmpty() {
        int[] hosts = keepOneMessage();
        List<SimulatedDisk.Copy> intact = backUp();
        restartAllWithEmpty(hosts);
        cluster.simulation().runFor(10_000);
        boolean acknowledged = keep(2);
        restartAllWith(intact, hosts);
        cluster.awaitServing();

        assertThat(keptNumbers()).isEqualTo(acknowledged ? List.of(1, 2) : List.of(1));
    }

    @Test
    void theRemovalOfOneOfThoseGivesUpWhatWasKept() {
        int[] hosts = keepOneMessage();
        restartAllWithEmpty(hosts);
        cluster.simulation().runFor(10_000);
        stop(hosts[0]);
        cluster.simulation().runFor(3_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(hosts[0])));
        cluster.awaitServing();

        assertThat(keep(2)).isTrue();
        assertThat(keptNumbers()).containsExactly(2);
    }

    /** The seed has been down since before they joined, so by its word they are new, and have had no other directories. */
    @Test
    void aStaleSeedDoesNotLetEmptyNodesFoundTheirPartitionAgain() {
        cluster = new SimulatedCluster(1, 4);
        stop(3);
        int[] added = {cluster.addNode(), cluster.addNode(), cluster.addNode()};
        cluster.simulation().runFor(10_000);
        start(cluster, withoutTasks(withPartitions(2)));
        save(1, 1);
        restartAllWithEmpty(added);
        stop(0, 1, 2);
        cluster.simulation().runFor(3_000);
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.simulation().runFor(20_000);

        assertThat(cluster.status(added[0]).reasons()).anyMatch(reason -> reason.contains("its log, which none of"));
    }

    private void restartStopped(int... nodes) {
        IntStream.of(nodes).filter(node -> !cluster.machine(node).isUp()).forEach(cluster::restart);
    }

    /** Returns the nodes that have it. */
    private int[] keepOneMessage() {
        start(new SimulatedCluster(1, 9, Redundancy.ONE), withoutTasks(withPartitions(1)));
        keep(1);
        return IntStream.range(0, cluster.size())
                .filter(node ->
                        cluster.machine(node).disk().paths().stream().anyMatch(path -> path.startsWith("kept/")))
                .toArray();
    }

    private boolean keep(int number) {
        byte[] content = new byte[PAGE_BYTES];
        content[0] = (byte) number;
        boolean kept = cluster.simulation()
                .await(cluster.gateway(0).kept().keep(SPACE, content).exceptionally(_ -> false));
        cluster.simulation().runFor(3_000);
        return kept;
    }

    private List<Integer> keptNumbers() {
        KeptBatches kept = cluster.gateway(0).kept();
        long newestMs = cluster.simulation().await(kept.newestMs());
        List<KeptBatches.Batch> all = new ArrayList<>();
        List<KeptBatches.Batch> page;
        do {
            page = cluster.simulation()
                    .await(kept.read(all.isEmpty() ? 0 : all.getLast().keptAtMs(), newestMs));
        } while (all.addAll(page));
        return all.stream().map(batch -> (int) batch.content()[0]).toList();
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
