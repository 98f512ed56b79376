package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.storage.SegmentLimits;
import io.surety.storage.SlideLog;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A snapshot takes the place of a log, so the slides that the log went into must be on two disks first. */
class SnapshotTest {
    private final LiveCluster live =
            new LiveCluster(new SimulatedCluster(1, 3, new FileSizes(50_000, 2_000, SegmentLimits.DEFAULT)));
    private final SimulatedCluster cluster = live.cluster;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneDiskIsDestroyedWhileBothOtherReplicasLackItsBlocks(int slowWorker) {
        live.start("outliers priority: 0");
        live.simulation.network().isolate(cluster.machine(1).address());
        live.run(10);
        // The third node saves entries, but makes no blocks of them.
        cluster.machine(2).stallWorker(0, 5_000);
        cluster.machine(2).stallWorker(1, 5_000);
        live.simulation.runFor(4_000);
        cluster.machine(2).powerLoss();
        cluster.machine(1).stallWorker(slowWorker, 12_100);
        live.simulation.network().healAll();
        live.contact = 1;
        live.simulation.runFor(12_000);

        cluster.machine(0).kill();
        cluster.machine(0).disk().wipe();
        cluster.restart(0);

        live.simulation.runFor(8_000);
        cluster.restart(2);

        cluster.awaitServing();
        live.run(10);
        assertThat(live.checkedLabels("outliers")).allMatch(label -> label.startsWith("exact"));
    }

    @Test
    void aHoleInTheSendersResultsIsNotSkippedWhileALogMayHoldThem() {
        live.start("outliers priority: 0");
        SimulatedMachine sender = cluster.machine(0);
        SimulatedMachine laggard = cluster.machine(1);
        SimulatedMachine keeper = cluster.machine(2);
        live.simulation.network().isolate(laggard.address());
        live.run(10);
        Map<String, Long> sendersSizes;
        Map<String, Long> keepersSizes;
        long now;
        List<JsonNode> published;
        byte[] keepersSnapshot;
        // Until the newest results are under the sender's snapshot, and still in the keeper's log.
        do {
            sendersSizes = resultFileSizes(sender);
            keepersSizes = resultFileSizes(keeper);
            keepersSnapshot = controlSnapshot(keeper);
            now = live.simulation.nowMs() / 1000;
            published = live.results("outliers", now - 10, now - 2);
            runUntilNextSnapshot(sender);
        } while (!Arrays.equals(controlSnapshot(keeper), keepersSnapshot));
        restartCutTo(0, sendersSizes);
        restartCutTo(2, keepersSizes);

        // The keeper has yet to hear from the laggard, so it takes no part.
        live.simulation.network().heal(sender.address(), laggard.address());
        live.simulation.network().heal(laggard.address(), sender.address());
        live.simulation.network().cut(keeper.address(), laggard.address());
        // Long enough for the sender, if it can commit, to drop the log that the keeper would need.
        live.simulation.runFor(150_000);
        live.simulation.network().healAll();

        cluster.awaitServing();
        assertThat(live.results("outliers", now - 10, now - 2)).isEqualTo(published);
    }

    @Test
    void blocksThatOnlyAMovesExtraHostStillHoldsAreCopiedFromIt() {
        live.start("outliers priority: 0");
        live.run(15);
        int newcomer = cluster.addNode();
        cluster.awaitServing();
        live.simulation.await(cluster.gateway(0).drainNode(cluster.id(2), true));
        BooleanSupplier replaced = () -> !live.placements().getFirst().contains(cluster.id(2));
        for (int step = 0; !replaced.getAsBoolean(); step++) {
            assertThat(step).isLessThan(3_000);
            live.simulation.runFor(100);
        }

        List<Integer> replicas = List.of(0, 1, newcomer);
        replicas.forEach(node -> cluster.machine(node).kill());
        for (int node : replicas) {
            Disk disk = cluster.machine(node).boot().disk();
            cluster.machine(node).disk().paths().stream()
                    .filter(path -> path.startsWith("feeds/blocks-1-0/log/"))
                    .forEach(disk::delete);
            cluster.machine(node).kill();
            cluster.restart(node);
        }

        cluster.awaitServing();
        live.run(10);
        assertThat(live.checkedLabels("outliers")).allMatch(label -> label.startsWith("exact"));
    }

    private void runUntilNextSnapshot(SimulatedMachine machine) {
        byte[] before = controlSnapshot(machine);
        live.runUntil("a snapshot", 200, () -> !Arrays.equals(controlSnapshot(machine), before));
    }

    private static byte[] controlSnapshot(SimulatedMachine machine) {
        return machine.disk().content("raft/snapshots/control.snapshot");
    }

    private static Map<String, Long> resultFileSizes(SimulatedMachine machine) {
        return machine.disk().paths().stream()
                .filter(path -> path.startsWith("feeds/results-"))
                .collect(Collectors.toMap(path -> path, machine.disk()::size));
    }

    private void restartCutTo(int node, Map<String, Long> sizes) {
        cluster.machine(node).kill();
        Disk disk = cluster.machine(node).boot().disk();
        sizes.forEach((path, size) -> {
            try (DiskFile file = disk.open(path)) {
                file.truncate(size);
            }
        });
        cluster.machine(node).kill();
        cluster.restart(node);
    }

    @ParameterizedTest
    @CsvSource({"control, (results|globals)-.*, 4", "partition-1-0, blocks-1-0, 1"})
    void whileTheThirdIsDownASnapshotIsTakenOnlyWithWhatItStandsOn(String group, String feedNames, int feedCount) {
        live.start("outliers priority: 0");
        SimulatedMachine laggard = cluster.machine(1);
        live.simulation.network().isolate(laggard.address());
        long leftAt = live.simulation.nowMs() / 1000;
        live.apply("added priority: 0");
        live.run(30);
        // The one that the laggard is sent must be late enough to stand on the slides that are checked.
        runUntilNextSnapshot(cluster.machine(0));
        cluster.machine(2).kill();
        String snapshot = "raft/snapshots/" + group + ".snapshot";
        long bytesBefore = laggard.disk().size(snapshot);

        live.simulation.network().healAll();
        assertThat(live.simulation.runUntil(() -> laggard.disk().size(snapshot) != bytesBefore, 10_000))
                .isTrue();
        laggard.powerLoss();

        List<String> feeds = laggard.disk().paths().stream()
                .filter(path -> path.matches("feeds/" + feedNames + "/log/.*"))
                .map(path -> path.substring(0, path.lastIndexOf('/')))
                .distinct()
                .toList();
        Platform platform = laggard.boot();
        assertThat(feeds).hasSize(feedCount).allSatisfy(feed -> {
            try (SlideLog log = SlideLog.open(platform.disk(), feed, platform.mainLoop())) {
                assertThat(log.heldThrough(leftAt + 5)).as(feed).isGreaterThan(leftAt + 10);
            }
        });
    }
}
