package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedMachine;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One loop of every node is starved for half a minute. What piles up meanwhile must not keep it saturated once it is merely slow. */
class SaturatedLoopsTest {
    private final LiveCluster live = new LiveCluster(1, 3);

    @ParameterizedTest
    @ValueSource(ints = {3_000, 10_000})
    void mainLoopsRecover(int starvedUs) {
        requireRecovery(SimulatedMachine::setMainTaskCostUs, starvedUs, 300);
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 100_000})
    void controlLoopsRecover(int starvedUs) {
        requireRecovery(SimulatedMachine::setControlTaskCostUs, starvedUs, 2_000);
    }

    private void requireRecovery(ObjLongConsumer<SimulatedMachine> setCost, int starvedUs, int slowUs) {
        live.streamField = "outage: {below: 0.95, lateness: 15m}";
        live.start("a priority: 0");
        IntStream.range(0, 3).forEach(node -> setCost.accept(live.cluster.machine(node), starvedUs));
        live.simulation.runFor(30_000);
        IntStream.range(0, 3).forEach(node -> setCost.accept(live.cluster.machine(node), slowUs));
        live.simulation.runFor(30_000);
        IntStream.range(0, 3).forEach(node -> setCost.accept(live.cluster.machine(node), 0));
        live.run(1);

        assertThat(live.refused()).isZero();
        assertThat(live.checkedLabels("a"))
                .allMatch(label -> label.startsWith("exact"))
                .anyMatch(label -> label.contains("delayed"))
                .endsWith("exact", "exact", "exact");
    }
}
