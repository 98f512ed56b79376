package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Faults strike while a task holds its median and the boundaries move. -Dfallback.seeds=N tries more. */
class FallbackFaultsTest {
    private static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("fallback.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyLabelStaysTrue(long seed) {
        LiveCluster live = new LiveCluster(seed, 5);
        live.contact = 4;
        live.start("strict priority: 1", "tolerant fallback: {rank_error: 0.05, min_coverage: 0.6}");
        live.risePerSecond = 10_000;
        setCost(live, 120_000);
        live.runUntil("the fallback", 60, () -> !live.actions("moved tolerant").isEmpty());
        long from = live.simulation.nowMs() / 1000;
        for (int node = 0; node < live.contact; node++) {
            if (live.simulation.random().nextBoolean()) {
                live.cluster.machine(node).pause(live.simulation.random().nextLong(500, 4_000));
                live.run(5);
            } else {
                live.cluster.machine(node).powerLoss();
                live.run(3);
                live.cluster.restart(node);
                live.run(5);
            }
        }
        setCost(live, 0);
        live.runPastTheOverload();

        assertThat(live.checkedLabels("tolerant")).endsWith("exact");
        assertThat(live.checkedLabels("strict")).allMatch(label -> label.startsWith("exact"));
        List<Double> errors = live.results("tolerant", from, from + 20).stream()
                .map(result -> result.at("/quality/rank_error").asDouble())
                .toList();
        assertThat(errors).allMatch(error -> error <= 0.05).anyMatch(error -> error > 0.03);
    }

    private static void setCost(LiveCluster live, int us) {
        IntStream.range(0, live.cluster.size())
                .forEach(node -> live.cluster.machine(node).setTaskCostUs(us));
    }
}
