package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.api.FileSizes;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.storage.SegmentLimits;
import io.surety.storage.SlideLog;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @CsvSource({"control, (results|globals)-.*, 4", "partition-1-0, blocks-1-0, 1"})
    void whileTheThirdIsDownASnapshotIsTakenOnlyWithWhatItStandsOn(String group, String feedNames, int feedCount) {
        live.start("outliers priority: 0");
        SimulatedMachine laggard = cluster.machine(1);
        live.simulation.network().isolate(laggard.address());
        long leftAt = live.simulation.nowMs() / 1000;
        live.apply("added priority: 0");
        live.run(30);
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
