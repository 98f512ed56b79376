package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The last control node misses a decision to go without silent homes, and little else. Their backlog then arrives. */
class LostDecisionsTest {
    private static final int HOMES = 24;
    private static final String TASKS = """
            tasks:
              homely:
                sql: SELECT home, SUM(a) AS a FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND) GROUP BY window_end, home
                contract: {ceiling: 4s, fallback: {min_coverage: 0.5}}
            """;

    private final Grid grid = new Grid(1, 5);

    static IntStream phasesMs() {
        return IntStream.range(0, 8).map(step -> 250 * step);
    }

    @ParameterizedTest
    @MethodSource("phasesMs")
    void aResultThatIsDecidedAgainAsCompleteHasAllItsRows(int phaseMs) {
        // It takes the control nodes, so that the readings lose only one replica.
        grid.apply(
                "streams: {first: {columns: {ts: TIMESTAMP, k: BIGINT}, time: ts, key: [k], lateness: 3s, partitions: 1}}");
        grid.declare("partitions: 1");
        grid.apply("""
                streams:
                  readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT}, key: [home, plug], time: ts,
                    lateness: 3s, remember: 20s, partitions: 1, outage: {below: 0.95, lateness: 5m, keys: silent}}
                """ + TASKS);
        grid.steady = true;
        grid.goLive();
        grid.run(30);
        grid.silent = home -> home < 6;
        grid.simulation.runFor(12_000 + phaseMs);
        grid.simulation.network().isolate(grid.cluster.machine(2).address());
        grid.simulation.runFor(500);
        long lostAt = grid.simulation.nowMs() / 1000;
        grid.simulation.schedule(100, grid.simulation.network()::healAll);
        grid.silent = _ -> false;
        TwoLostNodes.loseAndRecover(grid, 2, 0, 1);

        assertThat(grid.results("homely", lostAt - 6, lostAt))
                .anyMatch(result -> !result.at("/quality/complete").asBoolean())
                .allMatch(result -> result.at("/quality/complete").asBoolean()
                        == (result.get("rows").size() == HOMES));
    }
}
