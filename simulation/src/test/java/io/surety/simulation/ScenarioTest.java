package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.simulation.faults.Fault;
import io.surety.simulation.history.Sighting;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScenarioTest {
    @Test
    void theFixedSeedsKeepEveryPromiseAndReachEveryPath() {
        Summary summary = run(LongStream.rangeClosed(1, 48));
        assertThat(summary.failed()).map(Scenario.Outcome::describe).isEmpty();
        assertThat(summary.faults()).containsExactlyInAnyOrder(Fault.values());
        assertThat(summary.sightings()).containsExactlyInAnyOrder(Sighting.values());
    }

    /** Each failed until a bug was fixed. journal/simulation.md says which. */
    @Test
    void seedsThatFoundBugsPass() {
        assertThat(run(LongStream.of(
                                28, 226, 294, 303, 398, 494, 525, 549, 981, 1131, 1686, 1863, 28611, 30260, 112206,
                                112472, 214426, 315974))
                        .failed())
                .map(Scenario.Outcome::describe)
                .isEmpty();
    }

    @Test
    void aSeedReplaysIdentically() {
        for (long seed = 1; seed <= 3; seed++) {
            assertThat(Scenario.run(seed)).isEqualTo(Scenario.run(seed));
        }
        assertThat(Scenario.run(1).traceHash()).isNotEqualTo(Scenario.run(2).traceHash());
    }

    private static Summary run(LongStream seeds) {
        Summary summary = new Summary();
        seeds.parallel().mapToObj(Scenario::run).forEach(summary::add);
        return summary;
    }
}
