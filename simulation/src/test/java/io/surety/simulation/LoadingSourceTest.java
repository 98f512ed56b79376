package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An overload leaves a task's rows to each partition's first replica. Here that one has restarted, and is slow to load. */
class LoadingSourceTest {
    private static final int RESTARTED = 1;

    private final LiveCluster live = new LiveCluster(1, 3);

    @BeforeEach
    void start() {
        live.start("high priority: 2", "middle priority: 1", "low priority: 0");
    }

    @Test
    void replicasThatHaveLoadedGoOnComputing() {
        restartSlowly();
        overload();

        requireLowToGoOn();
    }

    /** It is back before the others would have taken it for gone. */
    @Test
    void replicasThatCopyTakeOver() {
        live.cluster.machine(RESTARTED).setTaskCostUs(70_000);
        overload();
        restartSlowly();
        // Room to load one more partition each, but not to restore the task.
        setCostAtTheOthers(45_000);

        requireLowToGoOn();
    }

    private void setCostAtTheOthers(int us) {
        IntStream.range(0, 3)
                .filter(node -> node != RESTARTED)
                .forEach(node -> live.cluster.machine(node).setTaskCostUs(us));
    }

    private void overload() {
        setCostAtTheOthers(70_000);
        live.runUntil("low gives way", 30, () -> !live.actions("left low").isEmpty());
        live.run(2);
    }

    private void restartSlowly() {
        live.cluster.machine(RESTARTED).kill();
        live.cluster.machine(RESTARTED).setTaskCostUs(250_000);
        live.cluster.restart(RESTARTED);
    }

    private void requireLowToGoOn() {
        live.run(10);
        long before = newestOfLow();
        live.run(20);
        assertThat(newestOfLow()).isGreaterThan(before + 5);

        IntStream.range(0, 3).forEach(node -> live.cluster.machine(node).setTaskCostUs(0));
        live.runPastTheOverload();
        assertThat(live.checkedLabels("low"))
                .allMatch(label -> label.startsWith("exact"))
                .endsWith("exact");
    }

    private long newestOfLow() {
        return live.status().tasks().stream()
                .filter(task -> task.name().equals("low"))
                .map(ClusterStatus.TaskStatus::newest)
                .findFirst()
                .orElseThrow();
    }
}
