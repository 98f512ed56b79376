package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.FileSizes;
import io.surety.api.NodeSettings;
import io.surety.api.Redundancy;
import io.surety.platform.sim.Simulation;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clusters whose fan-in is so small that everything goes through combiners. */
class CombinerTest {
    @Test
    void noResultWaitsOutAPausedCombiner() {
        LiveCluster live = new LiveCluster(41, 7, 3);
        live.contact = 6;
        live.start("outliers priority: 0");
        assertThat(live.delaysMsUnderPauses("outliers", 20))
                .hasSizeGreaterThan(40)
                .allMatch(delayMs -> delayMs < 1_000);
        assertThat(live.checkedLabels("outliers")).containsOnly("exact");
    }

    @Test
    void aBranchThatLosesEveryCombinerStillGivesItsOtherRows() {
        LiveCluster live = new LiveCluster(new SimulatedCluster(
                new Simulation(42),
                Collections.nCopies(9, ""),
                FileSizes.DEFAULT,
                NodeSettings.FAN_OUT,
                6,
                Redundancy.ONE));
        live.streamField = "max_rate: 200";
        live.start("outliers fallback: {rank_error: 0.5, min_coverage: 0.5}");
        live.run(15);
        // The 18 partitions make three branches of six, each served by the replicas of its fourth.
        List<ClusterStatus.PartitionStatus> partitions =
                live.status().streams().getFirst().partitions();
        List<String> lost = partitions.get(3).replicas();
        assertThat(lost).doesNotContain("n1", "n2", "n3");
        IntStream.range(0, live.cluster.size())
                .filter(node -> lost.contains(live.cluster.id(node)))
                .forEach(node -> live.cluster.machine(node).kill());
        // One partition is lost whole, and with it the rows of every earlier result.
        live.forgetClosedSlides();
        live.run(6);
        assertThat(live.checkedLabels("outliers")).hasSize(4).containsOnly("approximate degraded");
    }
}
