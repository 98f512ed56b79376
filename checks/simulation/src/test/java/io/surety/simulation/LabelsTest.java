package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.Redundancy;
import io.surety.api.ResultQuery;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Labels in the corners where they could flatter a result. Nodes n5 and n6 hold a partition, and no control replica. */
class LabelsTest {
    private static final String SUMS = "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home";
    private static final List<String> MAJORITY_OF_A_PARTITION = List.of("n5", "n6");

    @Test
    void coverageCountsAWithheldPartitionWhoseKeysAreAllNew() {
        Homes homes = new Homes(new SimulatedCluster(5, 7, Redundancy.ONE));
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
    void aHeldPartitionGoesOnThoughAReaderOfWithheldRowsHasLeftItBehind() {
        Homes homes = new Homes(1, 3);
        homes.apply(
                ", partitions: 8, outage: {below: 0.99, lateness: 20s}",
                Homes.task("t", SUMS, ", fallback: {min_coverage: 0.1}"),
                Homes.task("reader", "SELECT home, s FROM t", ", fallback: {inherit: true}"));
        homes.keepSending();
        homes.run(20);
        homes.count -= 4;
        homes.run(3);
        homes.count += 4;
        homes.run(40);

        assertThat(IntStream.range(0, 3))
                .allSatisfy(
                        node -> assertThat(homes.cluster.status(node).reasons()).isEmpty());
        List<JsonNode> results = homes.results("reader", homes.now() - 45, homes.now() - 5);
        assertThat(results).anyMatch(result -> !result.at("/quality/complete").asBoolean());
        assertThat(results.getLast().get("rows")).hasSize(homes.count);
    }

    @Test
    void aResultWhoseRowsAreAllWithheldIsNotSkippedAsEmpty() {
        Homes homes = new Homes(new SimulatedCluster(5, 7, Redundancy.ONE));
        homes.apply("", Homes.task("t", SUMS, ", fallback: {min_coverage: 0.5}"));
        homes.run(5);
        long slide = homes.send(homes.simulation.nowMs(), 0, 60, homes.loads);
        homes.run(1);
        homes.pause(MAJORITY_OF_A_PARTITION, 8_000);
        homes.run(15);

        List<Long> shown = homes.results("t", slide, slide)
                .getFirst()
                .get("rows")
                .valueStream()
                .map(row -> row.get(0).asLong())
                .toList();
        long withheld = LongStream.range(0, 60)
                .filter(home -> !shown.contains(home))
                .findFirst()
                .orElseThrow();
        ResultQuery itsRow =
                new ResultQuery(slide, slide, ResultQuery.Rows.ALL, 1, 1, List.of(Long.toString(withheld)), true);
        assertThat(Results.read(homes.cluster, 0, "t", itsRow))
                .singleElement()
                .matches(result -> !result.at("/quality/complete").asBoolean());
    }

    @Test
    void theCeilingCoversMergingThePartitionsRowsOnAnyOneControlNode() {
        Homes homes = new Homes(1, 9);
        // The first stream is placed on the control nodes, so that nothing of the second is.
        homes.simulation.await(homes.cluster
                .gateway(0)
                .apply(
                        ManifestCompiler.compile(
                                "streams: {first: {columns: {ts: TIMESTAMP, k: BIGINT}, time: ts, key: [k], lateness: 3s, partitions: 1}}",
                                new Manifest(List.of(), List.of())),
                        false));
        homes.apply(", partitions: 1", Homes.task("t", SUMS + " ORDER BY s DESC LIMIT 3", ""));

        homes.keepSending();
        homes.run(15);
        int controller = homes.cluster.indexOf(homes.cluster.status(0).controller());

        long spared = stallWorkers(homes, controller);
        assertThat(homes.results("t", spared - 2, spared + 2))
                .noneMatch(result -> result.at("/quality/delayed").asBoolean());
        long held = stallWorkers(homes, 0, 1, 2);
        JsonNode quality = homes.results("t", held - 2, held - 2).getFirst().get("quality");
        assertThat(quality.get("delayed").asBoolean()).isTrue();
        assertThat(quality.get("cause").asString()).isEqualTo("waited for the partitions' rows to be merged");
    }

    /** Returns the second in which it began. */
    private static long stallWorkers(Homes homes, int... nodes) {
        long second = homes.now();
        for (int node : nodes) {
            IntStream.range(0, 2).forEach(worker -> homes.cluster.machine(node).stallWorker(worker, 3_000));
        }
        homes.run(10);
        return second;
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

    @Test
    void aQuantileCarriedOverFromAnEarlierSlideCountsNoReadingsAndIsNotExact() {
        Homes homes = new Homes(1, 9);
        homes.windowSeconds = 60;
        homes.apply(
                ", partitions: 1, max_rate: " + homes.count * Homes.PLUGS,
                Homes.task(
                        "t", "SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end", ", fallback: {rank_error: 0.2}"));
        homes.keepSending();
        homes.run(70);
        long from = homes.now();
        homes.pause(homes.stream().valueRanges().getFirst().replicas(), 6_000);
        homes.run(20);

        List<JsonNode> results = homes.results("t", from - 5, from + 10);
        assertThat(results).anyMatch(result -> result.get("slide_readings").asInt() == 0);
        assertThat(results).allSatisfy(result -> {
            assertThat(result.at("/quality/delayed").asBoolean()).isFalse();
            if (result.get("slide_readings").asInt() != homes.count * Homes.PLUGS) {
                assertThat(result.get("slide_readings").asInt()).isZero();
                assertThat(result.at("/quality/degraded").asBoolean()).isTrue();
                assertThat(result.at("/quality/level").asString()).isEqualTo("approximate");
            }
        });
    }
}
