package io.surety.dataflow.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.Platform;
import io.surety.platform.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class YieldingLoopTest {
    private final Simulation simulation = new Simulation(1);
    private final Platform platform = simulation.machine("n1").boot();
    private final PartLoop own = new LoadMeter(platform, new BackgroundPace(platform.clock(), 1))
            .loopOf("part", new Work.Ingest(1), List.of());
    private final YieldingLoop replay = new YieldingLoop(own);
    private final List<String> ran = new ArrayList<>();
    private boolean needed;

    YieldingLoopTest() {
        replay.yieldUntil(() -> needed);
    }

    @Test
    void itLetsWindowsLoadFirstButUsesTheTimeThatIsLeft() {
        assertThat(race()).containsExactly("window", "window", "window", "entry 1", "entry 2");
    }

    @Test
    void itStopsYieldingForGoodOnceItIsNeeded() {
        needed = true;
        simulation.runFor(100);
        needed = false;
        assertThat(race()).containsSubsequence("entry 1", "entry 2", "window");
    }

    @Test
    void itStopsYieldingAfterSomeSecondsInAnyCase() {
        simulation.runFor(2 * YieldingLoop.LONGEST_MS);
        assertThat(race()).containsSubsequence("entry 1", "entry 2", "window");
    }

    private List<String> race() {
        replay.execute(() -> ran.add("entry 1"));
        replay.execute(() -> ran.add("entry 2"));
        for (int slice = 0; slice < 3; slice++) {
            own.executeSlice(1, new Work.Task(1), Urgency.LOADING, () -> ran.add("window"));
        }
        simulation.runFor(100);
        return ran;
    }
}
