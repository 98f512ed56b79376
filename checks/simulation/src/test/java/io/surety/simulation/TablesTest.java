package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.reference.QueryModel;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A table's and a chain's life in the catalog. */
class TablesTest {
    private static final long YEAR_MS = 365L * 86_400_000;
    private static final String TASKS = """
            tasks:
              by_feeder:
                sql: |
                  SELECT feeder, SUM(a) AS a FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) AS r
                  JOIN homes FOR SYSTEM_TIME AS OF r.ts USING (home) GROUP BY window_end, feeder
                contract: {ceiling: 6s}
                retain: 1s
              metered:
                sql: |
                  SELECT feeder, a FROM by_feeder JOIN (
                    SELECT window_end, feeder FROM TUMBLE(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, feeder)
                  USING (window_end, feeder)
                contract: {ceiling: 6s}
            """;

    private final Grid grid = new Grid(1, 3);

    @Test
    void aTablesHistoryWaitsForTheReadingsThatAreLoadedAfterItAndYearsCostNothing() {
        long startMs = 1_600_000_000_000L;
        grid.steady = true;
        grid.declare("clock: manual");
        grid.apply(TASKS);
        for (int second = 0; second < 9; second++) {
            grid.sendAt(startMs + second * 1_000L);
        }
        for (String name : List.of("feeders", "homes", "readings", "meters")) {
            for (long nowMs : List.of(startMs, startMs + 3 * YEAR_MS)) {
                grid.simulation.await(grid.cluster.gateway(0).advanceClock(name, nowMs));
                grid.run(8);
            }
        }

        QueryModel truth = QueryModel.hop(grid.streams.get("readings"), 1, 1)
                .joinAsOf(
                        grid.tables.get("homes"),
                        false,
                        row -> row.containsKey("feeder") && !row.get("feeder").equals("f0"))
                .groupBy(
                        List.of("feeder"),
                        group -> Map.of(
                                "a",
                                group.stream()
                                        .mapToLong(row -> (Long) row.get("a"))
                                        .sum()))
                .then(rows -> rows.map(row -> QueryModel.only(List.of("feeder", "a"), row)));
        List<JsonNode> results = Results.read(
                grid.cluster,
                0,
                "metered",
                new ResultQuery(
                        ResultQuery.FIRST,
                        (startMs + 2 * YEAR_MS) / 1000,
                        ResultQuery.Rows.ALL,
                        Long.MAX_VALUE,
                        1,
                        List.of(),
                        true));
        assertThat(results)
                .hasSize((int) LongStream.rangeClosed(1, 9)
                        .filter(second -> !truth.at(startMs / 1000 + second).isEmpty())
                        .count())
                .isNotEmpty();
        results.forEach(result -> assertThat(Grid.rowsOf(result))
                .containsExactlyInAnyOrderElementsOf(
                        truth.at(result.get("window_end").asLong())));
    }

    @Test
    void whatIsReadCannotBeDeletedAndInnerPartsShowOnlyUnderTheirTask() {
        grid.declare("clock: wall");
        grid.apply(TASKS);
        grid.run(10);
        Gateway gateway = grid.cluster.gateway(0);

        List<ClusterStatus.TaskStatus> tasks = grid.cluster.status(0).tasks();
        assertThat(tasks).extracting(ClusterStatus.TaskStatus::name).containsExactly("by_feeder", "metered");
        assertThat(tasks.getLast().inputs())
                .map(input -> input.depth() + " " + input.kind() + " "
                        + input.name().replaceAll("_\\p{XDigit}{16}", "") + " " + input.lagSeconds())
                .containsExactly(
                        "1 stream $shuffled null",
                        "2 vertex $join 0",
                        "3 vertex $rows 0",
                        "4 task by_feeder 0",
                        "3 vertex $rows 0",
                        "4 task $part 0",
                        "5 stream meters null");
        assertThatThrownBy(() -> grid.simulation.await(gateway.deleteStream("homes")))
                .hasMessageContaining("is read by by_feeder, metered");
        assertThatThrownBy(() -> grid.simulation.await(gateway.deleteTask("by_feeder")))
                .hasMessageContaining("is read by metered");

        List.of("metered", "by_feeder").forEach(task -> grid.simulation.await(gateway.deleteTask(task)));
        grid.simulation.await(gateway.deleteStream("homes"));
        grid.run(10);
        assertThat(grid.cluster.status(0).streams())
                .extracting(ClusterStatus.StreamStatus::name)
                .containsExactly("readings", "meters", "feeders");
    }
}
