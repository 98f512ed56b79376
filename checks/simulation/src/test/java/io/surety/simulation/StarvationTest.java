package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Redundancy;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Overload must not feed itself: loops that kept up before a spell of starvation keep up again after it. */
class StarvationTest {
    @ParameterizedTest
    @CsvSource({"3, 700, 10000", "7, 250, 5000"})
    void aClusterRecoversOnLoopsThatAreStillBusy(int nodes, int busyUs, int starvedUs) {
        assertRecovers(nodes, busyUs, starvedUs, 20_000);
    }

    @Test
    void andDoesSoHoweverManySendsAreBeingRepeated() {
        assertRecovers(3, 700, 10_000, 200_000);
    }

    /** Stalls this short are not declared, so leaders are taken for silent most often. */
    @Test
    void needlessElectionsAmongStarvedNodesBreakNoCeiling() {
        LiveCluster live = new LiveCluster(1, 12, Redundancy.usualFor(12));
        live.start("t priority: 0");
        live.run(20);
        IntStream.range(0, live.cluster.size()).forEach(node -> stallAgainAndAgain(live, node));

        assertThat(live.delaysMs("t", () -> live.simulation.runFor(30_000)))
                .hasSizeGreaterThan(30)
                .allMatch(delayMs -> delayMs < 1_000);
        assertThat(live.checkedLabels("t")).containsOnly("exact");
    }

    private static void stallAgainAndAgain(LiveCluster live, int node) {
        long stallMs = (long) (20 * live.simulation.random().nextExponential());
        live.cluster.machine(node).pause(stallMs);
        live.simulation.schedule(
                stallMs + live.simulation.random().nextInt(20, 200), () -> stallAgainAndAgain(live, node));
    }

    private static void assertRecovers(int nodes, int busyUs, int starvedUs, long starvedMs) {
        LiveCluster live = new LiveCluster(1, nodes);
        live.start("t priority: 0");
        live.run(20);
        setCost(live, busyUs);
        assertKeepsUp(live);
        setCost(live, starvedUs);
        live.simulation.runFor(starvedMs);
        setCost(live, busyUs);
        live.simulation.runFor(30_000);

        assertKeepsUp(live);
        assertThat(live.checkedLabels("t")).contains("exact delayed").endsWith("exact");
    }

    private static void assertKeepsUp(LiveCluster live) {
        assertThat(live.delaysMs("t", () -> live.run(5))).isNotEmpty().allMatch(delayMs -> delayMs < 1_000);
    }

    private static void setCost(LiveCluster live, int us) {
        IntStream.range(0, live.cluster.size())
                .forEach(node -> live.cluster.machine(node).setLoopTaskCostUs(us));
    }
}
