package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus;
import io.surety.api.FileSizes;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.storage.SegmentLimits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The other nodes take the work of one whose disk is nearly full, or hangs. */
class BadDiskTest {
    private static final long LOW_BYTES = 200 << 20;
    private static final long HANG_MS = 3_600_000;

    @Test
    void aNodeWithANearlyFullDiskLeadsNothingUntilItHasRoom() {
        LiveCluster live = new LiveCluster(1, 3);
        live.start("t priority: 0");
        String node = live.cluster.id(2);
        live.runUntil("it leads", 60, () -> leaders(live).contains(node));

        live.cluster.machine(2).disk().fill(LOW_BYTES);
        live.run(2);
        for (int second = 0; second < 40; second++) {
            live.run(1);
            assertThat(leaders(live)).doesNotContain(node);
        }
        assertThat(live.refused()).isZero();
        assertThat(live.checkedLabels("t")).containsOnly("exact");

        live.cluster.machine(2).disk().heal();
        live.runUntil("it leads again", 20, () -> leaders(live).contains(node));
    }

    @Test
    void whenEveryDiskIsNearlyFullARefusalNamesThemAndATaskCanStillBeDeleted() {
        LiveCluster live = new LiveCluster(1, 3);
        live.start("t priority: 0");
        IntStream.range(0, 3).forEach(node -> live.cluster.machine(node).disk().fill(LOW_BYTES));
        live.run(5);

        StreamRoute route = live.simulation.await(live.cluster.gateway(0).route("readings"));
        ReadingBatch batch = new ReadingBatch(route.schema(), 1);
        batch.longs(0)[batch.addRow()] = live.simulation.nowMs();
        int partition = route.split(batch).getFirst().partition();
        assertThatThrownBy(() ->
                        live.simulation.await(live.cluster.gateway(0).ingest(route.id(), partition, batch.encode())))
                .hasMessageContaining("the disks of n1, n2, n3 have under 256 MB free");
        live.simulation.await(live.cluster.gateway(0).deleteTask("t"));
    }

    @Test
    void aLeaderWithRoomRefusesReadingsWhenBothItsFollowersAreNearlyFull() {
        LiveCluster live = new LiveCluster(1, 3);
        live.start("t priority: 0");
        List.of(1, 2).forEach(node -> live.cluster.machine(node).disk().fill(LOW_BYTES));
        live.run(5);

        StreamRoute route = live.simulation.await(live.cluster.gateway(0).route("readings"));
        int partition = leaders(live).indexOf("n1");
        byte[] batch = new ReadingBatch(route.schema(), 0).encode();
        assertThatThrownBy(() -> live.simulation.await(live.cluster.gateway(0).ingest(route.id(), partition, batch)))
                .hasMessageContaining("the disks of n2, n3 have under 256 MB free");
    }

    @Test
    void oneNearlyFullDiskRefusesNothingWhileAnotherNodeIsDown() {
        LiveCluster live = new LiveCluster(1, 3);
        live.start("t priority: 0");
        live.cluster.machine(1).disk().fill(LOW_BYTES);
        live.run(5);
        live.cluster.machine(2).kill();
        live.run(15);
        assertThat(leaders(live)).contains("n2");
        live.cluster.restart(2);
        live.run(15);

        assertThat(live.refused()).isZero();
    }

    @Test
    void aMoveToANodeWhoseDiskHangsIsGivenUp() {
        LiveCluster live = new LiveCluster(1, 4);
        live.contact = 1;
        live.start("t priority: 0");
        int newcomer = live.cluster.addNode();
        live.cluster.awaitServing();
        live.cluster.machine(newcomer).disk().hangForces(HANG_MS);
        live.simulation.await(live.cluster.gateway(1).drainNode(live.cluster.id(0), true));

        live.runUntil("the drain ends", 300, () -> live.stateOf(0).equals("drained"));
        assertThat(live.actions("gave up moving")).isNotEmpty();
        assertThat(live.cluster.status(newcomer).reasons()).anyMatch(reason -> reason.contains("its disk"));
        assertThat(live.checkedLabels("t")).containsOnly("exact");
    }

    @Test
    void theStatusShowsAHungDiskWithinTwentySeconds() {
        LiveCluster live = new LiveCluster(1, 3);
        live.start("t priority: 0");
        live.cluster.machine(1).disk().hangForces(HANG_MS);

        live.runUntil(
                "its status names the disk",
                20,
                () -> live.cluster.status(1).reasons().stream().anyMatch(reason -> reason.contains("its disk")));
        assertThat(live.checkedLabels("t")).containsOnly("exact");
    }

    @Test
    void theReplicasOfANodeWhoseDiskHangsAreRebuiltElsewhere() {
        LiveCluster live = new LiveCluster(1, 4);
        live.start("t priority: 0");
        live.cluster.machine(1).disk().hangForces(HANG_MS);

        live.runUntil(
                "it holds nothing",
                400,
                () -> live.placements().stream().noneMatch(replicas -> replicas.contains(live.cluster.id(1))));
        assertThat(live.checkedLabels("t")).containsOnly("exact");
    }

    private static List<String> leaders(LiveCluster live) {
        return live.status().streams().getFirst().partitions().stream()
                .map(ClusterStatus.PartitionStatus::leader)
                .toList();
    }

    @Test
    void expiredReadingsLeaveADiskThatHasLittleRoom() {
        Homes homes = new Homes(new SimulatedCluster(1, 3, new FileSizes(20_000, 3_000, SegmentLimits.DEFAULT)));
        homes.apply(
                ", partitions: 1, remember: 5s",
                Homes.task("n", "SELECT COUNT(*) AS n FROM HOP GROUP BY window_end", ""));
        SimulatedDisk disk = homes.cluster.machine(0).disk();
        disk.fill(400 << 20);
        homes.count = 2_000;
        homes.keepSending();
        homes.run(30);
        homes.count = 1;
        homes.run(10);
        List<String> busy = disk.paths().stream()
                .filter(path -> path.matches("feeds/blocks-.*slides"))
                .toList();

        homes.run(200);

        assertThat(busy).isNotEmpty().doesNotContainAnyElementsOf(disk.paths());
    }
}
