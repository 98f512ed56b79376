package io.surety.cluster.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ImportPaceTest {
    private static final ImportPace.Step STEP = new ImportPace.Step(4, 32, 1);

    private final ImportPace pace = new ImportPace();
    private long nowMs;

    @Test
    void itStartsSlowlyAndSpeedsUpWhileTheNodeHasRoom() {
        pass(2, 0.1);
        assertThat(pace.restMs(STEP, 6, 2)).isEqualTo(384);
        pass(2, 0.1);
        assertThat(pace.restMs(STEP, 6, 2)).isEqualTo(256);
        pass(20, 0.6);
        assertThat(pace.restMs(STEP, 6, 2)).isEqualTo(256);
        pass(20, 0.1);
        assertThat(pace.restMs(STEP, 6, 2)).isEqualTo(12);
    }

    @Test
    void aBusyNodeSlowsItSoonerThanItSpedUp() {
        pass(60, 0.1);
        pass(8, 0.7);
        assertThat(pace.restMs(STEP, 6, 2)).isEqualTo(384);
    }

    @Test
    void idleChildrenStillSpareTheirParent() {
        pass(60, 0.1);
        assertThat(pace.restMs(new ImportPace.Step(4, 32, 15), 1, 16)).isEqualTo(480);
    }

    @Test
    void noRestLetsTheBacklogGrow() {
        assertThat(pace.restMs(new ImportPace.Step(2, 900, 400), 6, 16)).isEqualTo(500);
    }

    private void pass(int seconds, double busy) {
        for (int step = 0; step < seconds * 10; step++) {
            pace.observe(busy, nowMs);
            nowMs += 100;
        }
    }
}
