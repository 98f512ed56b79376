package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.api.FileSizes;
import io.surety.platform.HeapBudget;
import io.surety.storage.SegmentLimits;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a task that cannot go on costs the rest. Each case has a twin in which the task does go on. */
class StuckTaskTest {
    private static final long START = 1_700_000_000;

    @Test
    void aShortBudgetAloneHoldsUpNoTask() {
        requireProgressOnAShortBudget(false);
    }

    @Test
    @ExpectedToFail("with no room to keep a shared window's summaries for the stuck task, no more are made")
    void aStuckTaskHoldsUpNoOtherOnAShortBudget() {
        requireProgressOnAShortBudget(true);
    }

    @Test
    void theDiskOfARunningTaskLevelsOff() {
        requireDiskToLevelOff(false);
    }

    @Test
    @ExpectedToFail("a stopped task keeps all its input, so that it can yield every slide, and nothing limits that")
    void theDiskOfAStoppedTaskLevelsOff() {
        requireDiskToLevelOff(true);
    }

    /** Ingest is to go on beside a stopped task, which it cannot do for long on a disk that only grows. */
    private static void requireDiskToLevelOff(boolean stopped) {
        Homes homes =
                new Homes(new SimulatedCluster(1, 3, new FileSizes(20_000, 3_000, new SegmentLimits(1_000, 16, 100))));
        for (int node = 0; stopped && node < homes.cluster.size(); node++) {
            homes.cluster.machine(node).kill();
            homes.cluster.machine(node).setHeapBytes(32 << 20);
            homes.cluster.restart(node);
        }
        homes.cluster.awaitServing();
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
        long earlyBytes = homes.cluster.machine(0).disk().usedBytes();
        homes.run(240);

        assertThat(homes.cluster.status(0).reasons().stream().anyMatch(reason -> reason.contains("t need more heap")))
                .as("the task is stopped")
                .isEqualTo(stopped);
        assertThat(homes.cluster.machine(0).disk().usedBytes() - earlyBytes)
                .as("growth in four minutes")
                .isLessThan(300_000);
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
                .gateway(homes.indexOf(homes.cluster.status(0).controller()))
                .heap();
        heap.charge(HeapBudget.Use.REQUESTS, heap.limitBytes() * 95 / 100 - heap.usedBytes());
        if (stuck) {
            homes.pause(homes.stream().valueRanges().getLast().replicas(), 12_000);
        }
        advanceTo(homes, START + 10_003);
        homes.run(6);

        assertThat(homes.status("healthy").newest()).isEqualTo(START + 10_000);
    }

    private static void advanceTo(Homes homes, long second) {
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", second * 1000));
    }
}
