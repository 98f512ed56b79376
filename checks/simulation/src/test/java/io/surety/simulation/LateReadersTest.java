package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A reader that asks for a slide only once it is overdue does not wait long at a replica that is further behind. */
class LateReadersTest {
    private static final int NODES = 5;
    private static final int FREEZE_MS = 2_100;
    private static final int BEHIND_MS = 12_000;
    private static final String FEEDERS = """
            tasks:
              feeder_load:
                sql: |
                  SELECT feeder, SUM(a) AS total, PERCENTILE_DISC(0.95) WITHIN GROUP (ORDER BY a) AS p95
                  FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND) AS r
                  JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home GROUP BY window_end, feeder
                contract: {quality: exact, ceiling: 4s}
            """;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void aNodeThatIsBehindAddsLittleToAFreezeOfAll(int behind) {
        long worstMs = worstDelayMs(grid -> {
            stallWorkers(grid, behind, BEHIND_MS);
            grid.run(2);
            IntStream.range(0, NODES).forEach(node -> grid.cluster.machine(node).pause(FREEZE_MS));
        });

        assertThat(worstMs).isLessThan(FREEZE_MS + 300);
    }

    @Test
    void orToAStallOfAllWorkersThatBeginsWithItsOwn() {
        IntStream.range(0, NODES).forEach(behind -> {
            long worstMs = worstDelayMs(grid -> IntStream.range(0, NODES)
                    .forEach(node -> stallWorkers(grid, node, node == behind ? BEHIND_MS : 1_100)));

            assertThat(worstMs).isLessThan(1_500);
        });
    }

    /** The fault begins just after a result. */
    private static long worstDelayMs(Consumer<Grid> fault) {
        Grid grid = new Grid(1, NODES);
        grid.declare("partitions: " + NODES);
        grid.apply(FEEDERS);
        grid.goLive();
        grid.run(45);
        grid.simulation.runFor(Math.floorMod(50 - grid.simulation.nowMs(), 1000));
        long from = grid.simulation.nowMs() / 1000 - Grid.LATENESS_SECONDS;
        fault.accept(grid);
        grid.run(17);
        List<JsonNode> results = grid.results("feeder_load", from, from + 15);

        assertThat(results).hasSize(16);
        return results.stream().mapToLong(LateReadersTest::delayMs).max().orElseThrow();
    }

    private static void stallWorkers(Grid grid, int node, long ms) {
        IntStream.range(0, 2).forEach(worker -> grid.cluster.machine(node).stallWorker(worker, ms));
    }

    private static long delayMs(JsonNode result) {
        long close = result.get("window_end").asLong() + Grid.LATENESS_SECONDS;
        return Math.round(1000 * result.get("decided_at").asDouble()) - 1000 * close;
    }
}
