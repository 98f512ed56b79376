package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.storage.SegmentLimits;
import org.junit.jupiter.api.Test;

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

    /** Each child gets more new keys than it may take without asking its parent. */
    @Test
    void childrenTakeANewFleetWhileTheirParentsSecondsAreOpen() {
        TightCluster tight = new TightCluster(3, 1L << 30, 1);
        tight.addTask(
                "total", "SELECT COUNT(*) AS n FROM " + TightCluster.hop("meters", 60) + " GROUP BY window_end", 0);
        tight.send("meters", 0, 0, 1_000);
        tight.setPartitions(2);
        tight.run(20);
        assertThat(partitionsOfMeters(tight)).isEqualTo(2);

        for (long first = 1_000; first < 601_000; first += 20_000) {
            tight.send("meters", 9, first, 20_000);
            tight.homes.simulation.runFor(50);
        }
        tight.send("meters", 0, 601_000, 1_000);
        tight.advance("meters", 12);
        tight.run(10);
        assertThat(tight.rowsAt("total", 10).at("/0/0").asLong()).isEqualTo(602_000);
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
