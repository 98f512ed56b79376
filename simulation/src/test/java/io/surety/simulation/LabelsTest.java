package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.api.ClusterStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Labels in the corners where they could flatter a result. Nodes n5 and n6 hold a partition, and no control replica. */
class LabelsTest {
    private static final String SUMS = "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home";
    private static final List<String> MAJORITY_OF_A_PARTITION = List.of("n5", "n6");

    @Test
    void coverageCountsAWithheldPartitionWhoseKeysAreAllNew() {
        Homes homes = new Homes(5, 7);
        homes.apply(
                "",
                Homes.task("strict", SUMS, ", fallback: {min_coverage: 0.99}"),
                Homes.task("tolerant", SUMS, ", fallback: {min_coverage: 0.5}"));
        homes.run(5);
        long slide = homes.send(homes.simulation.nowMs(), 0, 600, homes.loads);
        homes.run(1);
        homes.pause(MAJORITY_OF_A_PARTITION, 8_000);
        homes.run(15);

        JsonNode strict = homes.results("strict", slide, slide).getFirst();
        assertThat(strict.get("rows")).hasSize(600);
        assertThat(strict.at("/quality/delayed").asBoolean()).isTrue();
        JsonNode tolerant = homes.results("tolerant", slide, slide).getFirst();
        int rows = tolerant.get("rows").size();
        assertThat(rows).isLessThan(550);
        assertThat(tolerant.at("/quality/coverage").asDouble()).isBetween(rows / 600.0 - 0.05, rows / 600.0 + 0.05);
        assertThat(tolerant.get("slide_readings").asInt()).isEqualTo(rows * Homes.PLUGS);
    }

    @Test
    void anExactResultCountsItsSlideThoughTheValueRangesAreAway() {
        Homes homes = new Homes(1, 9);
        homes.apply(", partitions: 1", Homes.task("t", SUMS, ", fallback: {min_coverage: 0.5}"));
        homes.keepSending();
        homes.run(15);
        long from = homes.now();
        ClusterStatus.RangeStatus range = homes.stream().valueRanges().getFirst();
        homes.pause(range.replicas(), 8_000);
        homes.run(20);

        assertThat(homes.results("t", from - 2, from + 8)).allSatisfy(result -> {
            assertThat(result.at("/quality/level").asString()).isEqualTo("exact");
            assertThat(result.at("/quality/delayed").asBoolean()).isFalse();
            assertThat(result.get("slide_readings").asInt()).isEqualTo(homes.count * Homes.PLUGS);
        });
    }
}
