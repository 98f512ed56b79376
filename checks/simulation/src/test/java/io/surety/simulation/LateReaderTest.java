package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A window over a task that has run for a while needs no label that has expired. A restore leaves none of those on disk. */
class LateReaderTest {
    private static final String SUMS = "SELECT window_end, home, SUM(a) AS a FROM %s GROUP BY window_end, home";
    private static final String SECONDS = SUMS.formatted("TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)");
    private static final String RECENT =
            SUMS.formatted("HOP(TABLE input, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '40' SECOND)");

    private final Grid grid = new Grid(1, 3);

    @ParameterizedTest
    @CsvSource({"true, 1h", "false, 10s"})
    void itYieldsThoughItHadNoResultAtTheBackup(boolean inputHasAnInnerTask, String retain) {
        grid.declare("partitions: 2");
        grid.apply(
                "streams: {readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT}, key: [home, plug], time: ts, lateness: 3s, outage: {below: 0.9, lateness: 30s}}}");
        String joined = "SELECT s.window_end, s.home, s.a FROM (" + SECONDS
                + ") AS s LEFT JOIN homes FOR SYSTEM_TIME AS OF s.window_end AS h ON s.home = h.home";
        add("input", inputHasAnInnerTask ? joined : SECONDS, retain);
        add("first_reader", RECENT, "1h");
        grid.steady = true;
        grid.goLive();
        grid.run(80);
        grid.silent = _ -> true;
        grid.run(6);
        add("reader", RECENT, "1h");
        grid.restore(0);
        grid.silent = _ -> false;
        grid.run(70);

        long last = grid.simulation.nowMs() / 1000 - 6;
        assertThat(grid.results("reader", last, last).getFirst().get("rows"))
                .isNotEmpty()
                .isEqualTo(grid.results("first_reader", last, last).getFirst().get("rows"));
    }

    private void add(String name, String sql, String retain) {
        grid.apply("tasks: {%s: {sql: \"%s\", retain: %s, contract: {ceiling: 6s}}}".formatted(name, sql, retain));
    }
}
