package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A port turns senders away before it has read their readings, so nothing is known of their seconds. */
class UnreadReadingsTest {
    private final LiveCluster live = new LiveCluster(1, 3);

    @BeforeEach
    void declareOutage() {
        live.streamField = "outage: {below: 0.95, lateness: 15m}";
    }

    @Test
    void aNewStreamWaitsForSendersThatHaveBackedOff() {
        live.silent = true;
        live.begin("a priority: 0");
        for (int second = 0; second < 10; second++) {
            turnAway();
            live.run(1);
        }
        live.run(7);
        live.silent = false;
        live.run(15);

        assertThat(live.refused()).isZero();
        assertThat(live.checkedLabels("a"))
                .allMatch(label -> label.startsWith("exact"))
                .endsWith("exact");
    }

    @Test
    void oneRefusalDelaysResultsOnlyUntilItsSenderCanHaveTriedAgain() {
        live.start("a priority: 0");

        assertThat(live.delaysMs("a", () -> {
                    turnAway();
                    live.run(8);
                }))
                .hasSizeGreaterThan(8)
                .anyMatch(delayMs -> delayMs > 1_000)
                .allMatch(delayMs -> delayMs < 2_500);
    }

    private void turnAway() {
        live.simulation.await(live.cluster.gateway(1).senderTurnedAway("readings"));
    }
}
