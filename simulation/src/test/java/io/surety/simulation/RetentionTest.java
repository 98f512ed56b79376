package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Results that are made late still stay for their task's retain. */
class RetentionTest {
    private static final String TASK = """
            t: {sql: "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home", retain: 60s, contract: {ceiling: 4s}}""";

    private final Homes homes = new Homes(1, 3);

    @Test
    void afterAnOutageThatWasLongerThanRetain() {
        homes.apply("", TASK);
        homes.keepSending();
        homes.run(15);
        long next = homes.status("t").newest() + 1;
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).powerLoss());
        homes.run(180);
        IntStream.range(0, 3).forEach(homes.cluster::restart);
        homes.cluster.awaitServing();

        staysForAMinuteAndThenGoes(next);
    }

    @Test
    void afterABackfilledStreamGoesLive() {
        homes.apply(", clock: manual", TASK);
        long startMs = homes.simulation.nowMs() - 86_400_000;
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", startMs));
        long slide = homes.send(startMs, 0, homes.count, homes.loads);
        homes.run(1);
        homes.apply(", clock: wall", TASK);

        staysForAMinuteAndThenGoes(slide);
    }

    private void staysForAMinuteAndThenGoes(long slide) {
        homes.run(50);
        assertThat(homes.results("t", slide, slide + 150).getFirst().get("rows"))
                .hasSize(homes.count);
        homes.run(20);
        assertThatThrownBy(() -> homes.results("t", slide, slide)).hasStackTraceContaining("ResultsGoneException");
    }
}
