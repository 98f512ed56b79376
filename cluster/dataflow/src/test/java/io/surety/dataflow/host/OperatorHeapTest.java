package io.surety.dataflow.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.HeapBudget;
import io.surety.platform.Platform;
import io.surety.platform.sim.Simulation;
import org.junit.jupiter.api.Test;

class OperatorHeapTest {
    private final Simulation simulation = new Simulation(1);
    private final Platform platform = simulation.machine("n1").boot();
    private final HeapBudget budget = platform.heap();
    private final OperatorHeap.Part task = new OperatorHeap(platform).join("task", platform.mainLoop(), this::changed);
    private final long taskBytes = budget.limitBytes() * 85 / 100;
    private int starts;

    @Test
    void aTaskThatFillsMostOfTheBudgetStartsAgainAfterABurst() {
        assertThat(task.hold(taskBytes)).isTrue();
        budget.charge(HeapBudget.Use.READINGS, budget.limitBytes() / 4);
        simulation.runFor(60_000);
        assertThat(task.isStopped()).isTrue();

        budget.charge(HeapBudget.Use.READINGS, -budget.limitBytes() / 4);
        simulation.runFor(10_000);
        assertThat(task.isStopped()).isFalse();
    }

    @Test
    void aTaskThatEveryBurstStopsIsTriedLessAndLessOften() {
        assertThat(task.hold(taskBytes)).isTrue();
        for (int second = 0; second < 600; second++) {
            budget.charge(HeapBudget.Use.READINGS, budget.limitBytes() / 4);
            simulation.runFor(100);
            budget.charge(HeapBudget.Use.READINGS, -budget.limitBytes() / 4);
            simulation.runFor(910);
        }
        assertThat(starts).isBetween(3, 10);
    }

    private void changed() {
        starts += task.isStopped() ? 0 : 1;
        task.hold(task.isStopped() ? 0 : taskBytes);
    }
}
