package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What must go on while other work takes all the CPU. Each case has a twin, on the same machines, with no crowd. */
class CrowdingTest {
    @Test
    void aHighPriorityIsOnTimeAlone() {
        requireHighPriorityOnTimeAmong(0);
    }

    @Test
    void aHighPriorityIsOnTimeAmongEightyLowOnes() {
        requireHighPriorityOnTimeAmong(80);
    }

    /** The lower one is on time only because it may take five minutes, and it gets no CPU meanwhile. */
    @Test
    void aLowerPriorityWithALongCeilingKeepsNoTaskFromItsFallback() {
        Homes homes = new Homes(1, 3);
        String sql = "WITH p AS (SELECT window_end, home, MEDIAN(load) AS m FROM HOP GROUP BY window_end, home),"
                + " f AS (SELECT window_end, MEDIAN(load) AS fleet FROM HOP GROUP BY window_end)"
                + " SELECT home, m > fleet AS above FROM p JOIN f USING (window_end)";
        homes.apply(
                "",
                Homes.task("high", sql, ", priority: 1, fallback: {rank_error: 0.1}"),
                Homes.task("low", sql, "").replace("ceiling: 4s", "ceiling: 300s"));
        homes.keepSending();
        homes.run(15);
        setCosts(homes.cluster, 600_000, 0);
        homes.run(40);

        assertThat(homes.cluster.status(0).decisions())
                .extracting(ClusterStatus.Decision::action)
                .containsSubsequence("left low to one replica of each partition", "moved high to its fallback");
    }

    @Test
    void aReplicaWhoseTaskIsStarvedIsNotTakenForStuck() {
        LiveCluster live = new LiveCluster(1, 3);
        live.start("high priority: 1", "low priority: 0");
        setCosts(live.cluster, 600_000, 0);
        live.runUntil("low gives way", 30, () -> !live.actions("left low").isEmpty());
        for (int second = 0; second < 30; second++) {
            live.run(1);
            assertThat(live.status().reasons()).noneMatch(reason -> reason.contains("loading the window of low"));
        }
    }

    /** Each partition waits for over half a second, but the workers never stop finishing steps. */
    @Test
    void aBusyWorkerIsNotTakenForAStalledOne() {
        Homes homes = new Homes(1, 3);
        homes.apply(", partitions: 120", Homes.task("t", "SELECT COUNT(*) AS n FROM HOP GROUP BY window_end", ""));
        homes.run(10);
        List<String> before = leadersOf(homes);
        homes.cluster.machine(1).setLightTaskCostUs(20_000);
        homes.simulation.runFor(1_500);
        homes.cluster.machine(1).setLightTaskCostUs(0);
        homes.simulation.runFor(500);

        assertThat(leadersOf(homes)).isEqualTo(before);
    }

    @Test
    void theStatusBlamesNoDiskForABusyWorker() {
        Homes homes = new Homes(1, 3);
        homes.apply(", partitions: 60", Homes.task("t", "SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end", ""));
        homes.run(5);
        homes.cluster.machine(1).setLightTaskCostUs(30_000);
        homes.run(4);

        assertThat(homes.cluster.status(1).reasons())
                .anyMatch(reason -> reason.contains("is waiting for a busy worker"))
                .noneMatch(reason -> reason.contains("disk"));
    }

    @Test
    void savingGoesOnWithinCapacity() {
        assertThat(savedASecondAfterAWhile(400)).isEqualTo(400);
    }

    @Test
    void savingGoesOnAtTwiceCapacity() {
        assertThat(savedASecondAfterAWhile(1_000)).isGreaterThanOrEqualTo(100);
    }

    @Test
    void aBatchIsJudgedByWhenItReachedABusyLeader() {
        OnePartition partition = new OnePartition();
        Simulation simulation = partition.homes.simulation;
        long timeMs = partition.homes.now() * 1000;
        simulation.runFor(timeMs + 3_900 - simulation.nowMs());
        setCosts(partition.homes.cluster, 0, 20_000);
        List<CompletableFuture<Verdicts>> inTime = IntStream.range(0, 10)
                .mapToObj(home -> partition.send(timeMs, home))
                .toList();
        simulation.runFor(110);
        CompletableFuture<Verdicts> tooLate = partition.send(timeMs, 10);

        assertThat(inTime).extracting(sent -> simulation.await(sent).of(0)).containsOnly(Verdict.SAVED);
        assertThat(simulation.await(tooLate).of(0)).isEqualTo(Verdict.LATE);
    }

    @Test
    void savingGoesOnWhereEveryBatchWaitsForOverASecond() {
        OnePartition partition = new OnePartition();
        Simulation simulation = partition.homes.simulation;
        for (int home = 0; home < 5; home++) {
            for (int node = 0; node < 3; node++) {
                partition.homes.cluster.machine(node).stallWorker(0, 1_100);
                partition.homes.cluster.machine(node).stallWorker(1, 1_100);
            }
            assertThat(simulation
                            .await(partition.send(simulation.nowMs(), home))
                            .count(Verdict.SAVED))
                    .isOne();
        }
    }

    @Test
    void anOverloadAloneRefusesNoReading() {
        assertThat(refusedInAnOverload(0)).isZero();
    }

    @Test
    void nodesAddedInAnOverloadRefuseNoReading() {
        assertThat(refusedInAnOverload(3)).isZero();
    }

    @Test
    void aFewPartitionsRefuseNoReading() {
        assertThat(refusedWithPartitions(6, 5_000)).isZero();
    }

    @Test
    void partitionsThatTheCoresCannotKeepUpAreRefusedAtApply() {
        assertThatThrownBy(() -> refusedWithPartitions(500, 5_000))
                .hasMessageContaining("500 partitions, and the limit is 256, at 128 for each core");
    }

    /** A real step of an idle replica takes under 0.1 ms. */
    @Test
    void asManyPartitionsAsApplyAcceptsRefuseNoReading() {
        assertThat(refusedWithPartitions(256, 500)).isZero();
    }

    @Test
    void aClusterThatHasTooManyPartitionsForItsCoresStillOpens() {
        LiveCluster live = new LiveCluster(1, 3);
        live.streamField = "partitions: 130";
        live.start("a priority: 0");
        for (int node : List.of(1, 2)) {
            live.cluster.machine(node).kill();
            live.cluster.machine(node).setCores(1);
            live.cluster.restart(node);
            live.cluster.awaitServing();
        }
        live.apply("a priority: 1");
        live.run(8);

        assertThat(live.checkedLabels("a")).allMatch(label -> label.startsWith("exact"));
    }

    /** Cold code is many times slower at first. */
    @Test
    void aColdStartRefusesNoReading() {
        LiveCluster live = new LiveCluster(1, 3);
        live.streamField = "outage: {below: 0.95, lateness: 15m}";
        live.begin("a priority: 0");
        setCosts(live.cluster, 300_000, 300_000);
        live.simulation.runFor(10_000);
        setCosts(live.cluster, 0, 0);
        live.simulation.runFor(10_000);
        assertThat(live.refused()).isZero();

        live.run(5);
        assertThat(live.checkedLabels("a"))
                .allMatch(label -> label.startsWith("exact"))
                .endsWith("exact");
    }

    @Test
    void aPausedNodeHoldsNoSecond() {
        LiveCluster live = new LiveCluster(1, 3);
        live.streamField = "outage: {below: 0.95, lateness: 15m}";
        live.start("a priority: 0");

        assertThat(live.delaysMsUnderPauses("a", 12)).hasSizeGreaterThan(24).allMatch(delayMs -> delayMs < 500);
    }

    private static int refusedWithPartitions(int partitions, int stepUs) {
        LiveCluster live = new LiveCluster(1, 3);
        live.streamField = "partitions: " + partitions;
        live.start("a priority: 0");
        setCosts(live.cluster, stepUs, stepUs);
        live.simulation.runFor(10_000);
        setCosts(live.cluster, 0, 0);
        live.simulation.runFor(3_000);
        return live.refused();
    }

    private static void requireHighPriorityOnTimeAmong(int others) {
        Homes homes = new Homes(1, 3);
        String sql = "SELECT home, SUM(load) AS s FROM HOP WHERE load > %d GROUP BY window_end, home";
        List<String> tasks = new ArrayList<>(List.of(Homes.task("high", sql.formatted(0), ", priority: 10")));
        IntStream.rangeClosed(1, others).forEach(low -> tasks.add(Homes.task("low" + low, sql.formatted(low), "")));
        homes.apply("", tasks.toArray(String[]::new));
        homes.keepSending();
        homes.run(5);
        long from = homes.now();
        setCosts(homes.cluster, 4_000, 2_000);
        homes.run(8);
        long until = homes.now() - 5;
        setCosts(homes.cluster, 0, 0);
        homes.run(2);

        assertThat(homes.results("high", from, until))
                .extracting(result -> result.get("quality"))
                .noneMatch(quality -> quality.get("delayed").asBoolean());
    }

    /** Sends small batches for 20 s to a partition that can take about 500 a second, and counts the last five seconds. */
    private static int savedASecondAfterAWhile(int batchesASecond) {
        OnePartition partition = new OnePartition();
        Homes homes = partition.homes;
        setCosts(homes.cluster, 0, 2_000);
        int[] saved = new int[20];
        for (int tick = 0; tick < saved.length * 100; tick++) {
            int second = tick / 100;
            for (int home = 0; home < batchesASecond / 100; home++) {
                var _ = partition
                        .send(homes.simulation.nowMs(), home)
                        .thenAccept(verdicts -> saved[second] += verdicts.count(Verdict.SAVED));
            }
            homes.simulation.runFor(10);
        }
        homes.run(10);
        return IntStream.of(saved).skip(15).sum() / 5;
    }

    /** Every reading is sent on time, and sent again until it has a verdict. */
    private static int refusedInAnOverload(int addedNodes) {
        LiveCluster live = new LiveCluster(1, 3);
        live.start("a priority: 1", "b priority: 0");
        setCosts(live.cluster, 60_000, 30_000);
        live.simulation.runFor(10_000);
        IntStream.range(0, addedNodes).forEach(_ -> live.cluster.addNode());
        setCosts(live.cluster, 60_000, 30_000);
        live.simulation.runFor(35_000);
        live.simulation.requireNoHalt();
        return live.refused();
    }

    private static final class OnePartition {
        final Homes homes = new Homes(1, 3);
        private final StreamRoute route;

        OnePartition() {
            homes.apply(", partitions: 1", Homes.task("t", "SELECT COUNT(*) AS n FROM HOP GROUP BY window_end", ""));
            route = homes.simulation.await(homes.cluster.gateway(0).route("readings"));
            homes.run(2);
        }

        CompletableFuture<Verdicts> send(long timeMs, long home) {
            ReadingBatch batch = new ReadingBatch(route.schema(), 1);
            int row = batch.addRow();
            batch.longs(0)[row] = timeMs;
            batch.longs(1)[row] = home;
            return homes.cluster.gateway(0).ingest(route.id(), 0, batch.encode());
        }
    }

    private static List<String> leadersOf(Homes homes) {
        return homes.stream().partitions().stream()
                .map(ClusterStatus.PartitionStatus::leader)
                .toList();
    }

    private static void setCosts(SimulatedCluster cluster, int sliceUs, int otherStepUs) {
        for (int node = 0; node < cluster.size(); node++) {
            cluster.machine(node).setTaskCostUs(sliceUs);
            cluster.machine(node).setLightTaskCostUs(otherStepUs);
        }
    }
}
