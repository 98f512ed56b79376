package io.surety.simulation;

import static io.surety.simulation.TightCluster.hop;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.dataflow.load.DiskRation;
import io.surety.platform.sim.SimulatedDisk;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each kind of step asks for far more heap or disk than there is. Its task alone waits, says why, and goes on once it can. */
class GreedyTaskTest {
    private static final long SMALL_HEAP = 48 << 20;
    private static final long LARGE_HEAP = 1L << 30;
    private static final String BY_MODEL = " AS m JOIN models FOR SYSTEM_TIME AS OF m.ts ON model = id ";

    /** Each is a task of priority 0 with one row, whose first column counts the meters. */
    enum Hunger {
        WIDE_INPUT(1, 40_000, 1, "SELECT COUNT(*) AS n FROM wide GROUP BY window_end"),
        BROADCAST_TABLE(
                16,
                8_000,
                1,
                "SELECT COUNT(*) AS n FROM " + hop("meters", 1) + BY_MODEL + "WHERE note <> 'x' GROUP BY window_end"),
        DERIVED_KEYS(
                2,
                5_000,
                100,
                "SELECT COUNT(*) / 100 AS n FROM (SELECT window_end, meter, w, COUNT(*) AS c FROM " + hop("sums", 3_600)
                        + " GROUP BY window_end, meter, w) GROUP BY window_end");

        final int partitions;
        final int meters;
        final int seconds;
        final String sql;

        Hunger(int partitions, int meters, int seconds, String sql) {
            this.partitions = partitions;
            this.meters = meters;
            this.seconds = seconds;
            this.sql = sql;
        }
    }

    @ParameterizedTest
    @EnumSource
    void aStepThatOutgrowsTheHeapIsStoppedBeforeItDoes(Hunger hunger) {
        TightCluster tight = new TightCluster(1, SMALL_HEAP, hunger.partitions);
        switch (hunger) {
            case WIDE_INPUT ->
                tight.addTask(
                        "wide",
                        IntStream.range(0, 60)
                                .mapToObj(n -> "SUM(load) + %d AS c%d".formatted(n, n))
                                .collect(Collectors.joining(
                                        ", ",
                                        "SELECT meter, ",
                                        " FROM " + hop("meters", 1) + " GROUP BY window_end, meter")),
                        5);
            case BROADCAST_TABLE -> loadModels(tight, hunger.meters);
            case DERIVED_KEYS -> addSums(tight, 1);
        }
        tight.addTask("greedy", hunger.sql, 0);
        for (int second = 0; second < hunger.seconds; second++) {
            tight.send("meters", second, 0, hunger.meters);
            tight.advance("meters", second + 2);
            tight.homes.simulation.runFor(100);
        }
        tight.run(25);

        tight.assertWaits("greedy", "heap");
        ClusterStatus status = tight.homes.cluster.status(0);
        assertThat(status.tasks())
                .filteredOn(task -> !task.name().equals("greedy"))
                .allMatch(task -> task.lagSeconds() <= 1);
        assertThat(status.reasons()).allSatisfy(reason -> assertThat(reason).contains("greedy", "need more heap"));
        assertThat(tight.vitalResults())
                .allMatch(result -> result.at("/rows/0/1").asLong() == 600);
        tight.send("meters", hunger.seconds + 2, hunger.meters, 1_000);

        tight.restartAll(LARGE_HEAP);
        tight.run(20);
        assertThat(tight.rowsAt("greedy", hunger.seconds).at("/0/0").asLong()).isEqualTo(hunger.meters);
        assertThat(tight.homes.status("greedy").state()).isEqualTo("running");
    }

    @Test
    void aJoinHoldsNoTextsThatItDoesNotRead() {
        TightCluster tight = new TightCluster(1, SMALL_HEAP, 8);
        loadModels(tight, 8_000);
        tight.addTask(
                "makers",
                "SELECT maker, COUNT(*) AS n FROM " + hop("meters", 1) + BY_MODEL + "GROUP BY window_end, maker",
                0);
        tight.send("meters", 0, 0, 100);
        tight.advance("meters", 2);
        tight.run(5);
        assertThat(tight.rowsAt("makers", 1)).map(row -> row.get(1).asLong()).containsExactly(50L, 50L);
    }

    /** One reading of each meter stays in the window of sums, so that these write on with no sender. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT meter, MAX(w) AS w FROM HOP GROUP BY window_end, meter",
                "SELECT w, COUNT(*) AS n FROM sums GROUP BY window_end, w",
                "SELECT meter, w, maker FROM sums LEFT JOIN models FOR SYSTEM_TIME AS OF sums.window_end ON meter = id",
                "SELECT a.meter, a.w, b.w AS v FROM sums a JOIN sums b ON a.window_end = b.window_end AND a.meter = b.meter"
            })
    void aStepThatOutgrowsTheDisksWaitsUntilThereIsRoom(String sql) {
        TightCluster tight = new TightCluster(2, LARGE_HEAP, 2);
        loadModels(tight, 10);
        addSums(tight, 3_600);
        tight.addTask("greedy", sql.replace("HOP", hop("sums", 10)), 0);
        tight.send("meters", 0, 0, 1_000);
        tight.forEachDisk(disk -> disk.fill(DiskRation.LAST_BYTES + (2 << 20)));
        SimulatedDisk first = tight.homes.cluster.machine(0).disk();
        long usedBefore = first.usedBytes();
        tight.advance("meters", 200);
        tight.run(20);
        assertThat(first.usedBytes() - usedBefore).isLessThan(2 << 20);

        tight.assertWaits("greedy", "room on the disk of n");
        assertThat(tight.rowsAt("sums", 199)).hasSize(1_000);
        assertThat(tight.vitalResults()).isNotEmpty();

        tight.forEachDisk(SimulatedDisk::heal);
        tight.run(10);
        assertThat(tight.rowsAt("greedy", 199)).hasSize(1_000);
        assertThat(tight.homes.status("greedy").state()).isEqualTo("running");
    }

    /** As 0.3.0 left them, whose vertices wrote until no byte was free. */
    @Test
    void nodesStartOnDisksThatAVertexHasFilled() {
        TightCluster tight = new TightCluster(3, LARGE_HEAP, 3);
        tight.homes.count = 0;
        addSums(tight, 3_600);
        tight.addTask(
                "greedy", "SELECT meter, COUNT(w) AS n FROM " + hop("sums", 3_600) + " GROUP BY window_end, meter", 0);
        tight.send("meters", 0, 0, 3_000);
        tight.forEachDisk(disk -> disk.fill(56 << 20));
        tight.advance("meters", 300);
        tight.run(10);
        tight.assertWaits("greedy", "disk");

        IntStream.range(0, 3).forEach(node -> tight.homes.cluster.machine(node).kill());
        tight.forEachDisk(disk -> disk.fill(0));
        IntStream.range(0, 3).forEach(tight.homes.cluster::restart);
        tight.run(20);
        assertThat(tight.rowsAt("sums", 299)).hasSize(3_000);
        tight.assertWaits("greedy", "disk");

        tight.forEachDisk(SimulatedDisk::heal);
        tight.run(20);
        assertThat(tight.rowsAt("greedy", 299))
                .hasSize(3_000)
                .allMatch(row -> row.get(1).asLong() == 299);
        assertThat(tight.homes.cluster.status(0).missingReplicas()).isEmpty();
    }

    @Test
    void aTaskThatRegroupsItsReadingsGoesOnWhileDisksAreLow() {
        TightCluster tight = new TightCluster(4, LARGE_HEAP, 1);
        tight.run(15);
        tight.forEachDisk(disk -> disk.fill(200 << 20));
        tight.run(30);
        assertThat(tight.vitalResults()).isNotEmpty();
    }

    @Test
    void aJoinSaysWhoseClockItWaitsFor() {
        TightCluster tight = new TightCluster(5, LARGE_HEAP, 1);
        tight.addTask(
                "makers",
                "SELECT maker, COUNT(*) AS n FROM " + hop("meters", 1) + BY_MODEL + "GROUP BY window_end, maker",
                0);
        tight.advance("meters", 100);
        tight.run(5);
        tight.assertWaits("makers", "the clock of table models");

        tight.advance("models", 50);
        tight.run(5);
        tight.assertWaits("makers", "the clock of table models");

        tight.advance("models", 100);
        tight.run(5);
        assertThat(tight.homes.status("makers").state()).isEqualTo("running");
    }

    private static void addSums(TightCluster tight, int seconds) {
        tight.addTask(
                "sums",
                "SELECT meter, SUM(load) AS w FROM " + hop("meters", seconds) + " GROUP BY window_end, meter",
                5);
    }

    private static void loadModels(TightCluster tight, int models) {
        tight.advance("models", 0);
        tight.send("models", 0, 0, models);
        tight.advance("models", 1_000);
    }
}
