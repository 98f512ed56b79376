package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.HeapBudget;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes that come back with less heap than their partitions were sized for. */
class SmallReturnTest {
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

    /** Its keys are priced above what a leader would have been allowed, and below what the heap bears. */
    @Test
    void itPassesItsBudgetIfItsPartitionNeedsIt() {
        TightCluster tight = new TightCluster(5, 1L << 30, 4);
        returnAfter(tight, 390_000, 36 << 20);
        assertCatchesUpOnceNeeded(tight);
    }

    @Test
    @ExpectedToFail(value = "one large partition is priced past the heap", withExceptions = AssertionError.class)
    void itPassesItsBudgetForOneLargePartitionToo() {
        TightCluster tight = new TightCluster(5, 1L << 30, 1);
        returnAfter(tight, 300_000, 36 << 20);
        assertCatchesUpOnceNeeded(tight);
    }

    @Test
    void itLeavesRoomForTheRegionsThatItsArraysTake() {
        assertLeavesRoomForRegions(new TightCluster(12, 1L << 30, 2));
    }

    @Test
    @ExpectedToFail(value = "it may take all that a leader could allow it", withExceptions = AssertionError.class)
    void oneThatWasAlwaysSmallLeavesRoomForRegionsToo() {
        TightCluster tight = new TightCluster(12, 1L << 30, 2);
        returnAfter(tight, 0, 96 << 20);
        tight.homes.run(60);
        assertLeavesRoomForRegions(tight);
    }

    /** The last table's snapshot is of its peak, which was never on the heap together with the others' rows. */
    @Test
    void allServeAgainOnTheHeapThatTheyRanOn() {
        TightCluster tight = new TightCluster(11, 96 << 20, 1);
        List.of("more", "next", "old").forEach(table -> addTable(tight, table));
        tight.advance("models", 0);
        int filled = 26;
        fill(tight, "old", filled);
        // Enough entries to call for a snapshot.
        for (long key = 0; key < 5_300; key++) {
            tight.delete("old", filled - 1, -1 - key, 1);
        }
        tight.homes.run(20);
        empty(tight, "old", filled);
        for (String table : List.of("models", "more", "next")) {
            assertThatThrownBy(() -> fill(tight, table, 100)).hasMessageContaining("as the heap allows");
        }

        tight.restartAll(96 << 20);
        tight.delete("old", 12_000, 1, 1);
    }

    @Test
    void peaksThatNeverMetDoNotMeetAtARestart() {
        TightCluster tight = new TightCluster(13, 96 << 20, 1);
        SimulatedCluster cluster = tight.homes.cluster;
        long peakBytes = 0;
        for (String table : List.of("one", "two", "three")) {
            addTable(tight, table);
            fill(tight, table, 20);
            peakBytes = Math.max(peakBytes, cluster.gateway(2).heap().usedBytes(HeapBudget.Use.READINGS));
            empty(tight, table, 20);
        }

        for (int node = 0; node < 3; node++) {
            cluster.machine(node).kill();
            cluster.restart(node);
        }
        for (int step = 0; step < 1_000; step++) {
            tight.homes.simulation.runFor(5);
            assertThat(cluster.gateway(2).heap().usedBytes(HeapBudget.Use.READINGS))
                    .isLessThan(peakBytes);
        }
        cluster.awaitServing();
    }

    @Test
    void aSecondStartOnTheSmallHeapWaitsToo() {
        TightCluster tight = new TightCluster(8, 1L << 30, 1);
        tight.send("meters", 0, 0, 600_000);
        callForSnapshots(tight, "meters", 1);

        restartSmall(tight, 2);
        tight.homes.run(60);
        restartSmall(tight, 2);
    }

    @Test
    void oneThatWasAlwaysSmallStaysWithinItsHeapIfItsPartitionNeedsIt() {
        TightCluster tight = new TightCluster(5, 1L << 30, 1);
        returnSmallAfter(tight, 0);
        tight.homes.run(60);
        returnSmallAfter(tight, 600_000);

        tight.homes.cluster.machine(1).kill();
        tight.homes.run(10);
        assertThat(tight.homes.cluster.gateway(2).heap().usedBytes()).isLessThan(16 << 20);

        tight.homes.cluster.restart(1);
        tight.homes.run(10);
        assertServesOnceKeysExpire(tight);
    }

    @Test
    void itStaysWithinItsHeapIfItsPartitionNeedsIt() {
        TightCluster tight = new TightCluster(5, 1L << 30, 1);
        returnSmallAfter(tight, 600_000);

        tight.homes.cluster.machine(1).kill();
        tight.homes.run(10);
        assertThat(tight.homes.cluster.gateway(2).heap().usedBytes()).isLessThan(16 << 20);
        assertWaitsForHeap(tight, 2);
        assertThat(tight.homes.status("vital").newest()).isGreaterThan(tight.homes.now() - 8);

        tight.homes.cluster.restart(1);
        tight.homes.run(10);
        assertServesOnceKeysExpire(tight);
    }

    @Test
    void itStaysWithinItsHeapIfItHadTheKeysBefore() {
        TightCluster tight = new TightCluster(8, 1L << 30, 1);
        tight.send("meters", 0, 0, 600_000);
        callForSnapshots(tight, "meters", 1);

        restartSmall(tight, 2);
        assertServesOnceKeysExpire(tight);
    }

    /** Each snapshot would fit alone. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void severalSnapshotsAreNotGivenTheSameRoom(boolean itsOwn) {
        TightCluster tight = new TightCluster(9, 1L << 30, 8);
        if (!itsOwn) {
            tight.homes.cluster.machine(2).kill();
            tight.homes.run(3);
        }
        tight.send("meters", 0, 0, 480_000);
        callForSnapshots(tight, "meters", 40);

        restartSmall(tight, 2);
        assertServesOnceKeysExpire(tight);
    }

    /** One of them leads, if it can, and none may replace a snapshot that it has not loaded. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ifAllComeBackSmallTheyWaitAndLoseNothing(boolean fromSnapshots) {
        TightCluster tight = new TightCluster(10, 1L << 30, 1);
        tight.send("meters", 0, 0, 600_000);
        if (fromSnapshots) {
            callForSnapshots(tight, "meters", 1);
        }

        restartSmall(tight, 0, 1, 2);
        assertThat(tight.homes.status("vital").newest()).isGreaterThan(tight.homes.now() - 8);

        tight.restartAll(1L << 30);
        tight.addTask(
                "total", "SELECT COUNT(*) AS n FROM " + TightCluster.hop("meters", 1) + " GROUP BY window_end", 0);
        tight.homes.run(5);
        tight.advance("meters", 5);
        tight.homes.run(10);
        assertThat(tight.rowsAt("total", 1).at("/0/0").asLong()).isEqualTo(600_000);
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

    /** A real node's other objects take nine regions of 4 MiB, and growing arrays of this size take twice their charge. */
    private static void assertLeavesRoomForRegions(TightCluster tight) {
        returnAfter(tight, 1_100_000, 96 << 20);
        assertThat(2 * tight.homes.cluster.gateway(2).heap().usedBytes(HeapBudget.Use.READINGS))
                .isLessThan((96 - 9 * 4) << 20);
    }

    private static void assertCatchesUpOnceNeeded(TightCluster tight) {
        assertWaitsForHeap(tight, 2);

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

    private static void addTable(TightCluster tight, String table) {
        tight.apply("""
            tables:
              %s: {columns: {ts: TIMESTAMP, id: BIGINT, maker: VARCHAR, note: VARCHAR}, key: [id],
                partitions: 1, time: ts, lateness: 1s, clock: manual}
            """.formatted(table));
        tight.advance(table, 0);
    }

    private static void empty(TightCluster tight, String table, int filled) {
        for (int second = filled; second < 2 * filled; second++) {
            tight.advance(table, second);
            tight.delete(table, second, (second - filled) * 1_000L, 1_000);
            tight.homes.run(1);
        }
        for (int second = 7_200; second <= 12_000; second += 60) {
            tight.advance(table, second);
            tight.send(table, second, 0, 1);
            tight.homes.run(1);
        }
    }

    private static void fill(TightCluster tight, String table, int seconds) {
        for (long second = 0; second < seconds; second++) {
            tight.advance(table, second);
            tight.send(table, second, second * 1_000, 1_000);
            tight.homes.run(1);
        }
    }

    private static void callForSnapshots(TightCluster tight, String stream, int keysAnEntry) {
        for (long entry = 0; entry < 5_300; entry++) {
            tight.send(stream, 1, entry * keysAnEntry, keysAnEntry);
        }
        tight.homes.run(20);
    }

    private static void restartSmall(TightCluster tight, int... nodes) {
        SimulatedCluster cluster = tight.homes.cluster;
        for (int node : nodes) {
            cluster.machine(node).kill();
            cluster.machine(node).setHeapBytes(16 << 20);
            cluster.restart(node);
        }
        tight.homes.run(15);
        for (int node : nodes) {
            assertThat(cluster.gateway(node).heap().usedBytes()).isLessThan(16 << 20);
            assertWaitsForHeap(tight, node);
        }
    }

    private static void assertWaitsForHeap(TightCluster tight, int node) {
        assertThat(tight.homes.cluster.status(node).reasons())
                .anyMatch(reason -> reason.contains("to fit this node's heap"));
    }

    private static void assertServesOnceKeysExpire(TightCluster tight) {
        tight.advance("meters", 7_200);
        tight.homes.run(30);
        tight.advance("meters", 7_201);
        tight.homes.run(20);
        assertThat(tight.homes.cluster.status(2).reasons()).isEmpty();
    }

    /** No spill takes keys off the heap. */
    private static void returnSmallAfter(TightCluster tight, int keys) {
        returnAfter(tight, keys, 16 << 20);
    }

    private static void returnAfter(TightCluster tight, int keys, long heapBytes) {
        SimulatedCluster cluster = tight.homes.cluster;
        cluster.machine(2).kill();
        tight.homes.run(3);
        tight.send("meters", 0, 0, keys);
        tight.homes.run(20);
        cluster.machine(2).setHeapBytes(heapBytes);
        cluster.restart(2);
        for (int second = 0; second < 15; second++) {
            tight.homes.run(1);
            assertThat(cluster.gateway(2).heap().usedBytes())
                    .isLessThan(cluster.gateway(2).heap().limitBytes());
        }
    }
}
