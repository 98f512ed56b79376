package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.ResultQuery;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostPartitionCeilingTest {
    private static final String QUICK = """
              quick:
                sql: |
                  WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS m FROM $rows GROUP BY window_end, home, plug),
                  fleet AS (SELECT window_end, MEDIAN(load) AS fleet_median FROM $fleet GROUP BY window_end)
                  SELECT home, COUNT(*) FILTER (WHERE m > fleet_median) AS above
                  FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home
                contract: {ceiling: 3500ms, fallback: {rank_error: 0.45, min_coverage: 0.4}}
            """;

    @ParameterizedTest
    @ValueSource(strings = {"all", "silent"})
    void aCeilingJustPastTheLatenessIsKeptWithoutALostPartition(String keys) {
        SilentFleet fleet = new SilentFleet(1, 5);
        fleet.keys = keys;
        fleet.firstPartitions = 10;
        fleet.start();
        fleet.apply(10, QUICK);
        fleet.run(20);
        int controller = fleet.controller();
        ClusterStatus.PartitionStatus lost = fleet.cluster.status(0).streams().getFirst().partitions().stream()
                .filter(partition -> partition.replicas().contains(fleet.cluster.id(4)))
                .findFirst()
                .orElseThrow();
        lost.replicas().stream()
                .map(fleet.cluster::indexOf)
                .filter(node -> node != controller)
                .sorted(Comparator.reverseOrder())
                .limit(2)
                .forEach(node -> fleet.cluster.machine(node).kill());
        long killed = fleet.nextSlide();
        fleet.sendsTo = controller;
        fleet.run(30);

        ResultQuery query =
                new ResultQuery(killed + 10, killed + 20, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false);
        assertThat(Results.read(fleet.cluster, controller, "quick", query))
                .hasSizeGreaterThan(9)
                .allSatisfy(result -> {
                    assertThat(result.at("/quality/coverage").asDouble()).isBetween(0.4, 0.99);
                    assertThat(result.at("/quality/delayed").asBoolean()).isFalse();
                });
    }
}
