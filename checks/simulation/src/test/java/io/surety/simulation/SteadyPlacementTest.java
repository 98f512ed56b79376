package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** The controller leaves replicas where they are unless moving them helps. */
class SteadyPlacementTest {
    private static final String STRICT = "strict priority: 0";

    @Test
    void aSteadyLoadOnNoisyMachinesMovesNothing() {
        LiveCluster live = new LiveCluster(1, 7);
        live.start(STRICT);
        RandomGenerator random = live.simulation.random();
        for (int spell = 0; spell < 10; spell++) {
            for (int node = 0; node < live.cluster.size(); node++) {
                int slowness = random.nextInt(3) == 0 ? 10 : 1;
                live.cluster.machine(node).setTaskCostUs(slowness * 1_000L);
                live.cluster.machine(node).setLightTaskCostUs(slowness * 30L);
            }
            live.run(10);
        }

        assertThat(live.actions("began to move")).isEmpty();
        assertThat(live.actions("made ")).isEmpty();
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
    }

    @Test
    void aNewNodeGetsNothingUntilAnAbsentOneHasRecovered() {
        LiveCluster live = new LiveCluster(2, 5);
        live.start(STRICT);
        live.cluster.machine(4).kill();
        live.run(2);
        live.cluster.addNode();
        live.run(30);
        assertThat(live.actions("began to move")).isEmpty();

        live.cluster.restart(4);
        live.runUntil("a move begins", 30, () -> !live.actions("began to move").isEmpty());
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
    }
}
