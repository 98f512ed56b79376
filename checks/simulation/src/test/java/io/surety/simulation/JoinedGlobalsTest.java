package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A further join leaves a result's globals as they were. */
class JoinedGlobalsTest {
    private static final String QUERY =
            """
            WITH loads AS (SELECT window_end, home, MAX(a) AS own FROM WINDOW GROUP BY window_end, home), \
            fleet AS (SELECT window_end, MEDIAN(a) AS m, COUNT(*) AS n FROM WINDOW GROUP BY window_end) \
            SELECT l.home FROM loads AS l\s""".replace("WINDOW", "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '2' SECOND)");
    private static final String OF_ROWS =
            QUERY.replaceFirst("MEDIAN.*?SECOND\\)", "AVG(own) AS m, COUNT(*) AS n FROM loads");
    private static final String FLEET = " JOIN fleet AS f ON f.window_end = l.window_end";
    private static final String TABLE = " LEFT JOIN homes FOR SYSTEM_TIME AS OF l.window_end AS h ON l.home = h.home";

    private final Grid grid = new Grid(1, 3);

    @ParameterizedTest
    @ValueSource(strings = {FLEET + TABLE + " WHERE own > m", TABLE + FLEET, FLEET + " AND own > m + 1000" + TABLE})
    void whateverItsPlaceAndEvenWithNoRows(String joins) {
        List<String> queries = List.of(QUERY, QUERY.replace("COUNT(*)", "COUNT(DISTINCT a)"), OF_ROWS);
        grid.declare("partitions: 3");
        for (int query = 0; query < queries.size(); query++) {
            add("plain" + query, queries.get(query) + FLEET);
            add("joined" + query, queries.get(query) + joins);
        }
        grid.goLive();
        grid.run(10);
        for (int node = 0; node < 3; node++) {
            grid.upset(node, 1, 3);
        }
        grid.silent = _ -> true;
        grid.run(30);

        long last = grid.simulation.nowMs() / 1000 - 10;
        for (int query = 0; query < queries.size(); query++) {
            assertThat(globals("joined" + query, last))
                    .isEqualTo(globals("plain" + query, last))
                    .anyMatch(line -> line.contains("null"))
                    .anyMatch(line -> !line.contains("null"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                FLEET + TABLE,
                TABLE + FLEET,
                FLEET + " JOIN loads AS k ON k.window_end = l.window_end AND k.home = l.home WHERE l.own > m"
            })
    void anUnreadGlobalThatDividesByZeroFailsNothing(String joins) {
        assertFailsNothing("SUM(100 / plug)", joins);
    }

    @Test
    void norDoesOneThatIsCountedFromRows() {
        assertFailsNothing("COUNT(DISTINCT 100 / plug)", FLEET + TABLE);
    }

    @Test
    void norDoesOneThatOverflows() {
        long timeMs = grid.simulation.nowMs() + 6_000;
        grid.simulation.schedule(
                6_000,
                () -> grid.send(
                        "readings",
                        Stream.of(100L, 101L)
                                .map(home -> Map.<String, Object>of(
                                        "ts", timeMs, "home", home, "plug", 0L, "a", Long.MAX_VALUE))
                                .toList()));

        assertFailsNothing("SUM(a)", FLEET + TABLE);
    }

    private void assertFailsNothing(String aggregate, String joins) {
        grid.declare("partitions: 3");
        String failing = QUERY.replace("COUNT(*)", aggregate);
        add("plain", failing + FLEET);
        add("joined", failing + joins);
        grid.goLive();
        grid.run(20);

        long last = grid.simulation.nowMs() / 1000 - 10;
        List<String> plain = globals("plain", last);
        assertThatCode(() -> assertThat(globals("joined", last)).isEqualTo(plain))
                .doesNotThrowAnyException();
    }

    private void add(String name, String sql) {
        grid.apply("tasks: {" + name + ": {sql: \"" + sql + "\", contract: {ceiling: 6s}}}");
    }

    private List<String> globals(String task, long last) {
        return grid.results(task, last - 40, last).stream()
                .map(result -> result.get("window_end") + " " + result.get("globals"))
                .toList();
    }
}
