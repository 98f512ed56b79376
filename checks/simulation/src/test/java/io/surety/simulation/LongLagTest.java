package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The last copy of some regrouped readings lagged for longer than a step's output is kept. The readings are retained. */
class LongLagTest {
    private static final int WINDOW = 5;

    private final Grid grid = new Grid(1, 5);

    @ParameterizedTest
    @CsvSource({"0, 3, 4", "2, 3, 4", "2, 0, 1"})
    void aLiveTaskHasAllItsResults(int lagging, int emptied, int removed) {
        grid.declare("retain: 1h, partitions: 2");
        grid.apply("""
                tasks:
                  t:
                    sql: SELECT plug, SUM(a) AS a FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '%d' SECOND) GROUP BY window_end, plug
                    contract: {ceiling: 6s}
                """.formatted(WINDOW));
        grid.goLive();
        grid.run(10);
        long from = now();
        grid.run(20);
        grid.cluster.machine(lagging).kill();
        grid.run(80);
        TwoLostNodes.loseAndRecover(grid, lagging, emptied, removed);
        grid.run(30);
        long until = now() - 8;

        List<JsonNode> results = grid.results("t", from, until);
        assertThat(results).hasSize((int) (until - from + 1));
        assertThat(results)
                .filteredOn(result -> !result.get("quality").has("gap"))
                .contains(results.getFirst(), results.getLast())
                .allSatisfy(this::assertIsTrue);
    }

    private void assertIsTrue(JsonNode result) {
        long endMs = result.get("window_end").asLong() * 1000;
        assertThat(sumsByPlug(Grid.rowsOf(result)))
                .isEqualTo(sumsByPlug(grid.streams.get("readings").stream()
                        .filter(row -> (Long) row.get("ts") >= endMs - WINDOW * 1000 && (Long) row.get("ts") < endMs)
                        .toList()));
    }

    private static Map<Object, Long> sumsByPlug(List<Map<String, Object>> rows) {
        return rows.stream().collect(Collectors.toMap(row -> row.get("plug"), row -> (Long) row.get("a"), Long::sum));
    }

    private long now() {
        return grid.simulation.nowMs() / 1000;
    }
}
