package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.storage.SegmentLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes that would take more heap or disk than the nodes have. */
class TightChangesTest {
    @Test
    void splitsWaitUntilTheirKeysFit() {
        TightCluster tight = new TightCluster(1, 48 << 20, 1);
        for (int second = 0; second < 4; second++) {
            tight.send("meters", second, second * 20_000L, 20_000);
            tight.advance("meters", second + 2);
        }
        for (int partitions = 2; partitions <= 16; partitions *= 2) {
            tight.setPartitions(partitions);
            tight.run(10);
        }
        assertThat(tight.homes.cluster.status(0).decisions())
                .anyMatch(decision -> decision.action().equals("put off splitting meters")
                        && decision.cause().contains("heap"));
        assertThat(partitionsOfMeters(tight)).isLessThan(16);

        tight.restartAll(1L << 30);
        tight.run(30);
        assertThat(partitionsOfMeters(tight)).isEqualTo(16);
    }

    @Test
    void aJoinToAnUnstartedTableKeepsOnlyAWindowOfALiveStream() {
        Homes homes =
                new Homes(new SimulatedCluster(2, 3, new FileSizes(20_000, 3_000, new SegmentLimits(1_000, 16, 100))));
        String sql =
                "SELECT v, COUNT(*) AS n FROM HOP AS r LEFT JOIN a FOR SYSTEM_TIME AS OF r.ts ON home = k GROUP BY window_end, v";
        homes.apply(
                ", partitions: 1, remember: 1s",
                Homes.task("joined", sql, "")
                        + "\ntables: {a: {columns: {since: TIMESTAMP, k: BIGINT, v: BIGINT}, time: since, key: [k], lateness: 3s, clock: manual}}");
        homes.keepSending();
        homes.run(100);
        long early = bytesOfBlocks(homes);
        homes.run(100);
        assertThat(bytesOfBlocks(homes)).isPositive().isLessThan(early * 3 / 2);

        homes.simulation.await(homes.cluster.gateway(0).advanceClock("a", (homes.now() + 100) * 1000));
        homes.run(15);
        assertThat(homes.results("joined", homes.now() - 12, homes.now() - 5))
                .allMatch(result -> result.at("/rows/0/1").asLong() == 1_200);
    }

    @Test
    void aReplicaThatComesBackWithLessHeapStaysWithinItsBudget() {
        TightCluster tight = new TightCluster(3, 1L << 30, 1);
        SimulatedCluster cluster = tight.homes.cluster;
        cluster.machine(2).kill();
        tight.homes.run(3);
        tight.send("meters", 0, 0, 300_000);
        cluster.machine(2).setHeapBytes(16 << 20);
        cluster.restart(2);
        tight.homes.run(10);
        assertThat(cluster.gateway(2).heap().usedBytes())
                .isLessThan(cluster.gateway(2).heap().limitBytes());
    }

    /** The longer backlog is past the leader's log, so it comes as a snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {300_000, 1_200_000})
    void itCatchesUpOnceTheBacklogHasClosed(int keys) {
        TightCluster tight = new TightCluster(4, 1L << 30, 1);
        SimulatedCluster cluster = tight.homes.cluster;
        returnSmallAfter(tight, keys);
        assertThat(cluster.status(2).reasons()).anyMatch(reason -> reason.contains("to fit this node's heap"));

        tight.advance("meters", 7_200);
        tight.run(30);
        tight.advance("meters", 7_201);
        tight.run(20);
        assertThat(cluster.status(2).reasons()).isEmpty();
    }

    @Test
    void itCatchesUpRegardlessIfItsPartitionNeedsIt() {
        TightCluster tight = new TightCluster(5, 1L << 30, 1);
        returnSmallAfter(tight, 300_000);

        tight.homes.cluster.machine(1).kill();
        tight.homes.run(10);
        assertThat(tight.homes.cluster.status(2).reasons())
                .noneMatch(reason -> reason.contains("to fit this node's heap"));
        tight.advance("meters", 7_200);
        tight.homes.run(30);
        tight.advance("meters", 7_201);
        tight.homes.run(5);
        tight.send("meters", 7_201, 0, 10);
    }

    @Test
    @ExpectedToFail(value = "a needed replica takes everything", withExceptions = AssertionError.class)
    void itStaysWithinItsHeapIfItsPartitionNeedsIt() {
        TightCluster tight = new TightCluster(5, 1L << 30, 1);
        returnSmallAfter(tight, 600_000);

        tight.homes.cluster.machine(1).kill();
        tight.homes.run(10);
        assertThat(tight.homes.cluster.gateway(2).heap().usedBytes()).isLessThan(16 << 20);
    }

    @Test
    @ExpectedToFail(value = "it loads its own snapshot whatever the size", withExceptions = AssertionError.class)
    void itStaysWithinItsHeapIfItHadTheKeysBefore() {
        TightCluster tight = new TightCluster(8, 1L << 30, 1);
        SimulatedCluster cluster = tight.homes.cluster;
        tight.send("meters", 0, 0, 600_000);
        // Enough entries to call for a snapshot.
        for (int key = 0; key < 5_200; key++) {
            tight.send("meters", 1, key, 1);
        }
        tight.homes.run(20);

        cluster.machine(2).kill();
        cluster.machine(2).setHeapBytes(16 << 20);
        cluster.restart(2);
        tight.homes.run(10);
        assertThat(cluster.gateway(2).heap().usedBytes()).isLessThan(16 << 20);
    }

    @Test
    void whileItWaitsTheOthersSaveNewKeys() {
        TightCluster tight = new TightCluster(6, 1L << 30, 1);
        returnSmallAfter(tight, 300_000);

        tight.send("meters", 1, 300_000, 20_000);
        tight.run(5);
    }

    /** The ids of expired keys keep their places below one that is in use. */
    @Test
    void itTakesNoSnapshotWhoseFreeIdsDoNotFit() {
        TightCluster tight = new TightCluster(7, 1L << 30, 1);
        returnSmallAfter(tight, 340_000);

        tight.advance("meters", 7_200);
        tight.homes.simulation.runFor(200);
        tight.send("meters", 7_201, 339_999, 1);
        tight.run(30);
        tight.advance("meters", 7_201);
        tight.run(20);
        assertThat(tight.homes.cluster.status(2).reasons())
                .anyMatch(reason -> reason.contains("to fit this node's heap"));
    }

    /** No spill takes keys off the heap. */
    private static void returnSmallAfter(TightCluster tight, int keys) {
        SimulatedCluster cluster = tight.homes.cluster;
        cluster.machine(2).kill();
        tight.homes.run(3);
        tight.send("meters", 0, 0, keys);
        tight.homes.run(20);
        cluster.machine(2).setHeapBytes(16 << 20);
        cluster.restart(2);
        for (int second = 0; second < 15; second++) {
            tight.homes.run(1);
            assertThat(cluster.gateway(2).heap().usedBytes())
                    .isLessThan(cluster.gateway(2).heap().limitBytes());
        }
    }

    private static long bytesOfBlocks(Homes homes) {
        SimulatedDisk disk = homes.cluster.machine(0).disk();
        return disk.paths().stream()
                .filter(path -> path.startsWith("feeds/blocks-"))
                .mapToLong(disk::size)
                .sum();
    }

    private static long partitionsOfMeters(TightCluster tight) {
        return tight.homes.cluster.status(0).streams().stream()
                .filter(stream -> stream.name().equals("meters"))
                .flatMap(stream -> stream.partitions().stream())
                .filter(partition -> partition.state().equals("current"))
                .count();
    }
}
