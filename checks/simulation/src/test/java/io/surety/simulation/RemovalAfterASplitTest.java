package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A partition that was split ends at its fence. That is no loss, however old the fence is. */
class RemovalAfterASplitTest {
    private static final long START = 1_700_000_000;
    private static final String MANIFEST = """
            streams:
              readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT}, time: ts, key: [home, plug], clock: manual, lateness: 1s, remember: 1s, partitions: %d}
            tasks:
              plugs:
                sql: SELECT plug, SUM(a) AS a FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '1' HOUR) GROUP BY window_end, plug
                contract: {ceiling: 6s}
            """;

    private final Grid grid = new Grid(1, 4);

    @Test
    void aTaskOnADerivedStreamKeepsItsResultsAndItsWindow() {
        grid.apply(MANIFEST.formatted(1));
        advanceTo(0);
        grid.send("readings", List.of(Map.of("ts", START * 1000, "home", 1L, "plug", 2L, "a", 3L)));
        advanceTo(10);
        grid.apply(MANIFEST.formatted(2));
        grid.simulation.runFor(30_000);
        advanceTo(500);

        grid.cluster.machine(3).kill();
        grid.simulation.runFor(5_000);
        grid.simulation.await(grid.cluster.gateway(0).removeNode(grid.cluster.id(3)));
        grid.simulation.runFor(20_000);
        advanceTo(520);

        assertThat(grid.results("plugs", START + 10, START + 510))
                .hasSize(51)
                .map(Grid::rowsOf)
                .containsOnly(List.of(Map.of("plug", 2L, "a", 3L)));
    }

    private void advanceTo(long second) {
        grid.simulation.await(grid.cluster.gateway(0).advanceClock("readings", (START + second) * 1000));
        grid.simulation.runFor(10_000);
    }
}
