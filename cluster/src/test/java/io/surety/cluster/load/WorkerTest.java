package io.surety.cluster.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerTest {
    @Test
    void takesAwaitedSlicesFirstButOnlyWithinTheirPriority() {
        Simulation simulation = new Simulation(1);
        Worker worker = new Worker(simulation.machine("n1").boot().workerLoop(0));
        List<String> ran = new ArrayList<>();
        worker.loop().execute(() -> {
            worker.submit(0, Urgency.STANDBY, () -> ran.add("standby"));
            worker.submit(-1, Urgency.AWAITED, () -> ran.add("lower"));
            worker.submit(0, Urgency.AWAITED, () -> ran.add("awaited"));
            worker.submit(1, Urgency.STANDBY, () -> ran.add("higher standby"));
        });
        simulation.runFor(100);
        assertThat(ran).containsExactly("higher standby", "awaited", "standby", "lower");
    }
}
