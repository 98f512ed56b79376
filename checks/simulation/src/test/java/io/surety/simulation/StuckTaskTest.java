package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus;
import io.surety.api.FileSizes;
import io.surety.platform.HeapBudget;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.storage.SegmentLimits;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a task that cannot go on costs the rest. Each case has a twin in which the task does go on. */
class StuckTaskTest {
    private static final long START = 1_700_000_000;
    private static final long DISK_RESERVE_BYTES = 256 << 20;

    @Test
    void aShortBudgetAloneHoldsUpNoTask() {
        requireProgressOnAShortBudget(false);
    }

    @Test
    void aStuckTaskHoldsUpNoOtherOnAShortBudget() {
        requireProgressOnAShortBudget(true);
    }

    @Test
    void theDiskOfARunningTaskLevelsOff() {
        Homes homes = afterABurst(false);
        long earlyBytes = homes.cluster.machine(0).disk().usedBytes();
        homes.run(240);

        assertThat(homes.cluster.status(0).reasons()).isEmpty();
        assertThat(homes.cluster.machine(0).disk().usedBytes() - earlyBytes)
                .as("growth in four minutes")
                .isLessThan(300_000);
    }

    @Test
    void aStoppedTaskRefusesNoReadingWhileTheDisksHaveRoom() {
        Homes homes = afterABurst(true);
        for (int look = 0; look < 24; look++) {
            homes.run(10);
            assertThat(sendOne(homes).count(Verdict.SAVED)).isOne();
        }

        assertThat(homes.cluster.status(0).reasons()).anyMatch(reason -> reason.contains("t need more heap"));
    }

    /** It is promised every slide, so its input stays. The node with the least room follows, and so refuses nothing itself. */
    @Test
    void aStoppedTaskPausesItsStreamBeforeAnyDiskIsFull() {
        Homes homes = afterABurst(true);
        SimulatedDisk smallest = homes.cluster.machine(2).disk();
        smallest.fill(DISK_RESERVE_BYTES + 50_000);
        homes.run(90);
        long earlyBytes = smallest.usedBytes();
        homes.run(240);

        assertThat(smallest.usedBytes() - earlyBytes)
                .as("growth in four minutes")
                .isLessThan(100_000);
        assertThat(homes.cluster.status(0).reasons()).anyMatch(reason -> reason.contains("t need more heap"));
        assertThatThrownBy(() -> sendOne(homes))
                .hasMessageContaining("task t is far behind, and its input fills the disk of n3");

        long resumedAt = homes.now();
        restartAll(homes, 1 << 30);
        homes.run(30);
        assertThat(sendOne(homes).count(Verdict.SAVED)).isOne();
        assertThat(homes.status("t").results().values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isGreaterThan(resumedAt - homes.status("t").first());
    }

    @Test
    void aNodeWhoseTaskLacksHeapIsHealthyThoughNotCaughtUp() {
        ClusterStatus status = afterABurst(true).cluster.status(0);

        assertThat(status.serving()).isFalse();
        assertThat(status.healthy()).isTrue();
    }

    private static Verdicts sendOne(Homes homes) {
        StreamRoute route = homes.simulation.await(homes.cluster.gateway(0).route("readings"));
        ReadingBatch batch = new ReadingBatch(route.schema(), 1);
        batch.longs(0)[batch.addRow()] = homes.simulation.nowMs() + 1;
        return homes.simulation.await(homes.cluster.gateway(0).ingest(route.id(), 0, batch.encode()));
    }

    private static void restartAll(Homes homes, long heapBytes) {
        for (int node = 0; node < homes.cluster.size(); node++) {
            homes.cluster.machine(node).kill();
            homes.cluster.machine(node).setHeapBytes(heapBytes);
            homes.cluster.restart(node);
        }
        homes.cluster.awaitServing();
    }

    /** With a small heap, the burst stops the task. */
    private static Homes afterABurst(boolean stopped) {
        Homes homes =
                new Homes(new SimulatedCluster(1, 3, new FileSizes(20_000, 3_000, new SegmentLimits(1_000, 16, 100))));
        if (stopped) {
            restartAll(homes, 32 << 20);
        }
        String sql = IntStream.range(0, 8)
                .mapToObj(step -> "MEDIAN(load + %d) AS m%d".formatted(step, step))
                .collect(Collectors.joining(", ", "SELECT home, plug, ", " FROM HOP GROUP BY window_end, home, plug"));
        homes.apply(
                ", partitions: 1, remember: 10s",
                Homes.task("t", sql, "").replace("contract:", "retain: 10s, contract:"));
        homes.count = 2_500;
        homes.keepSending();
        homes.run(10);
        // The burst stays in the window that a stopped task must start from. Files go only after a minute or two.
        homes.count = 300;
        homes.run(120);
        return homes;
    }

    private static void requireProgressOnAShortBudget(boolean stuck) {
        Homes homes = new Homes(1, 12);
        homes.count = 1;
        homes.apply(
                ", ahead: 3h, clock: manual, partitions: 1",
                Homes.task("healthy", "SELECT COUNT(*) AS n FROM HOP GROUP BY window_end", ""),
                Homes.task("stuck", "SELECT COUNT(*) AS n FROM HOP WHERE load > 0 GROUP BY window_end", ""));
        advanceTo(homes, START);
        homes.run(2);
        homes.sendSeconds(START, 10_000);
        homes.run(1);
        HeapBudget heap = homes.cluster
                .gateway(homes.cluster.indexOf(homes.cluster.status(0).controller()))
                .heap();
        long chargedBytes = heap.limitBytes() * 95 / 100 - heap.usedBytes();
        heap.charge(HeapBudget.Use.REQUESTS, chargedBytes);
        if (stuck) {
            homes.pause(homes.stream().valueRanges().getLast().replicas(), 12_000);
        }
        advanceTo(homes, START + 10_003);
        homes.run(6);

        assertThat(homes.status("healthy").newest()).isEqualTo(START + 10_000);

        homes.run(20);
        heap.charge(HeapBudget.Use.REQUESTS, -chargedBytes);
        assertThat(homes.status("stuck").newest()).isEqualTo(START + 10_000);
        assertThat(homes.results("stuck", START + 10, START + 10_000))
                .allMatch(result -> result.at("/rows/0/0").asLong() == 10 * Homes.PLUGS
                        && result.get("slide_readings").asLong() == Homes.PLUGS);
    }

    private static void advanceTo(Homes homes, long second) {
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", second * 1000));
    }
}
