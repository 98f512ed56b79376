package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.simulation.faults.Fault;
import io.surety.simulation.history.Sighting;
import io.surety.simulation.setup.Mode;
import java.util.List;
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

    @Test
    void resultsWithoutSilentHomesBreakNoPromise() {
        List<Scenario.Outcome> outcomes = LongStream.rangeClosed(1, 3)
                .parallel()
                .mapToObj(seed -> Scenario.run(Mode.SILENT, seed))
                .toList();
        assertThat(outcomes).map(Scenario.Outcome::describe).allMatch(line -> line.endsWith("passed"));
        assertThat(outcomes).anyMatch(outcome -> outcome.sightings().containsKey(Sighting.WITHHELD));
    }

    @Test
    void twoFaultsAtOnceBreakNoPromise() {
        assertThat(LongStream.rangeClosed(1, 4).parallel().mapToObj(seed -> Scenario.run(Mode.PAIRS, seed)))
                .map(Scenario.Outcome::describe)
                .allMatch(line -> line.endsWith("passed"));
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
