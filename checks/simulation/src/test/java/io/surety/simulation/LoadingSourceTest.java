package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An overload leaves a task's rows to each partition's first replica. Here that one has restarted, and is slow to load. */
class LoadingSourceTest {
    private static final int RESTARTED = 1;

    private LiveCluster live;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void replicasThatHaveLoadedGoOnComputing(int seed) {
        start(seed);
        restartSlowly();
        overload();

        requireLowToGoOn();
    }

    /** It is back before the others would have taken it for gone. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void replicasThatCopyTakeOver(int seed) {
        start(seed);
        live.cluster.machine(RESTARTED).setTaskCostUs(70_000);
        overload();
        restartSlowly();

        requireLowToGoOn();
    }

    /** Their loads were background work, which gets a twentieth of a busy node. */
    @Test
    void replicasThatAreBeingRestoredHurryWhenTheFirstIsLost() {
        start(1);
        live.cluster.machine(RESTARTED).setTaskCostUs(70_000);
        overload();
        IntStream.range(0, 3).forEach(node -> live.cluster.machine(node).setTaskCostUs(0));
        for (int look = 0; live.actions("restored low").isEmpty(); look++) {
            assertThat(look).isLessThan(10_000);
            live.simulation.runFor(2);
            live.status();
        }
        setCostAtTheOthers(30_000);
        live.cluster.machine(RESTARTED).kill();

        long before = newestOfLow();
        live.run(10);
        assertThat(newestOfLow()).isGreaterThan(before + 7);
    }

    private void start(int seed) {
        live = new LiveCluster(seed, 3);
        live.start("high priority: 2", "middle priority: 1", "low priority: 0");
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
        // The higher priorities had filled the other nodes. This leaves them room for more of low, but not to restore
        // it.
        setCostAtTheOthers(45_000);
        live.run(10);
        long before = newestOfLow();
        live.run(20);
        assertThat(newestOfLow()).isGreaterThan(before + 15);
        assertThat(live.actions("restored low")).isEmpty();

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
