package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.api.ClusterStatus;
import io.surety.cluster.api.KeptBatches;
import io.surety.platform.sim.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes start on directories that do not fit together, in ways that the cluster cannot yet tell. */
class UnnoticedRestoresTest extends Restoring {
    private static final KeptBatches.Space SPACE = new KeptBatches.Space(KeptBatches.Shelf.READINGS, 1L << 30);
    private static final int PAGE_BYTES = 300_000;

    @Test
    @ExpectedToFail(
            value = "before an era has begun, restored disks look like old ones, so the added node refills them",
            withExceptions = AssertionError.class)
    void aNodeThatJoinedAfterTheBackupDoesNotUndoTheRestore() {
        start(2, 3);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> kept = backUp();
        cluster.machine(2).kill();
        int added = cluster.addNode();
        send(5, 15, 1_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(2)));
        cluster.simulation().runFor(60_000);
        List.of(0, 1, added).forEach(node -> cluster.machine(node).kill());
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).disk().restore(kept.get(node)));
        IntStream.range(0, cluster.size()).forEach(cluster::restart);
        cluster.simulation().runFor(30_000);

        assertThat(cluster.status(0).tasks())
                .map(ClusterStatus.TaskStatus::newest)
                .containsExactly(START + 5, START + 5);
    }

    @Test
    @ExpectedToFail(
            value = "a directory notes how far it has got only every second or two",
            withExceptions = AssertionError.class)
    void aBackupFromJustAfterTheRestoredOneIsRefilled() {
        start(1, 3);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> kept = backUp();
        save(6, 1_000);
        closeThrough(6);
        cluster.simulation().runFor(200);
        SimulatedDisk.Copy givenUp = backUp().getFirst();
        restartAll(node -> cluster.machine(node).disk().restore(kept.get(node)));
        cluster.awaitServing();
        send(5, 8, 1);
        restore(0, givenUp);

        send(8, 10, 1);
        assertEveryNodeCountsLoadsOfOne(10);
    }

    @Test
    @ExpectedToFail(value = "the marks that show a loss trail the closed slides", withExceptions = AssertionError.class)
    void copiesThatLackOnlyTheLastSecondAreNoticed() {
        start(1, 6);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        save(6, 1);
        closeThrough(6);
        cluster.simulation().runFor(300);
        List<SimulatedDisk.Copy> late = backUp();
        restartAll(node -> cluster.machine(node).disk().restore((node < 3 ? late : early).get(node)));

        assertWaitsOrCountsTheFirst(6);
    }

    @Test
    @ExpectedToFail(
            value = "two empty directories look like two machines that were replaced",
            withExceptions = AssertionError.class)
    void aStaleNodeBesideTwoEmptyOnesIsNotTakenForCurrent() {
        start(1, 3);
        save(1, 1);
        cluster.machine(0).kill();
        cluster.simulation().runFor(2_000);
        save(2, 1);
        cluster.simulation().runFor(8_000);
        List.of(1, 2).forEach(node -> cluster.machine(node).kill());
        List.of(1, 2).forEach(node -> cluster.machine(node).disk().wipe());
        IntStream.range(0, 3).forEach(cluster::restart);

        assertWaitsOrCountsTheFirst(2);
    }

    @Test
    @ExpectedToFail(
            value = "a node deletes the partitions that the map gives to others, however old the map is",
            withExceptions = AssertionError.class)
    void aMovedPartitionOutlivesOneBootOfTheControlNodesOnCopiesFromBeforeTheMove() {
        cluster = new SimulatedCluster(1, 9);
        declare(MANIFEST.substring(0, MANIFEST.indexOf("tasks:")) + "    partitions: 2");
        closeThrough(0);
        cluster.simulation().runFor(3_000);
        List<SimulatedDisk.Copy> old = backUp();
        for (String id : replicasOfTheLastPartition()) {
            cluster.simulation().await(cluster.gateway(0).drainNode(id, true));
        }
        cluster.simulation().runFor(60_000);
        save(1, 1);
        List<SimulatedDisk.Copy> real = backUp();
        for (List<SimulatedDisk.Copy> copies : List.of(old, real)) {
            restartAll(node -> {
                if (node < 3) {
                    cluster.machine(node).disk().restore(copies.get(node));
                }
            });
            cluster.simulation().runFor(20_000);
        }

        assertThat(allReasons()).isEmpty();
        declare(MANIFEST.replace("clock: manual", "clock: manual\n    partitions: 2"));
        send(1, 3, 1);
        assertEveryNodeCountsLoadsOfOne(3);
    }

    @Test
    @ExpectedToFail(
            value = "three empty replicas found the group of kept messages again",
            withExceptions = AssertionError.class)
    void messagesThatAreKeptWhileTheirNodesRunEmptyOutliveTheReturnOfTheDisks() {
        start(new SimulatedCluster(1, 9), MANIFEST.substring(0, MANIFEST.indexOf("tasks:")) + "    partitions: 1");
        keep(1);
        List<Integer> hosts = IntStream.range(0, cluster.size())
                .filter(node ->
                        cluster.machine(node).disk().paths().stream().anyMatch(path -> path.startsWith("kept/")))
                .boxed()
                .toList();
        List<SimulatedDisk.Copy> intact = backUp();
        restartAll(node -> {
            if (hosts.contains(node)) {
                cluster.machine(node).disk().wipe();
            }
        });
        cluster.simulation().runFor(10_000);
        boolean acknowledged = keep(2);
        restartAll(node -> {
            if (hosts.contains(node)) {
                cluster.machine(node).disk().restore(intact.get(node));
            }
        });
        cluster.awaitServing();

        assertThat(keptNumbers()).isEqualTo(acknowledged ? List.of(1, 2) : List.of(1));
    }

    /** A status that says what the cluster waits for will do as well as right results. */
    private void assertWaitsOrCountsTheFirst(int seconds) {
        cluster.simulation().runFor(30_000);
        if (allReasons().isEmpty()) {
            send(seconds, seconds + 1, 1);
            assertEveryNodeCountsLoadsOfOne(seconds + 1);
        }
    }

    private List<String> replicasOfTheLastPartition() {
        return cluster.status(0).streams().getFirst().partitions().getLast().replicas();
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
}
