package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of three nodes runs only now and then. */
class OverloadedReplicaTest {
    private static final long STALL_MS = 1_200;

    private final LiveCluster live = new LiveCluster(1, 3);

    @BeforeEach
    void start() {
        live.start("a priority: 0");
    }

    @Test
    void resultsDoNotWaitForIt() {
        assertNoResultWaits();
    }

    @Test
    @ExpectedToFail(value = "every commit needs it", withExceptions = AssertionError.class)
    void norDoTheyWithNoReplicaToSpare() {
        live.cluster.machine(1).kill();
        live.run(10);

        assertNoResultWaits();
    }

    private void assertNoResultWaits() {
        List<Long> delaysMs = live.delaysMs("a", () -> {
            for (int stall = 0; stall < 10; stall++) {
                live.cluster.machine(2).pause(STALL_MS);
                live.simulation.runFor(STALL_MS + 20);
            }
        });

        assertThat(delaysMs.subList(1, delaysMs.size())).isNotEmpty().allMatch(delayMs -> delayMs < STALL_MS / 2);
    }
}
