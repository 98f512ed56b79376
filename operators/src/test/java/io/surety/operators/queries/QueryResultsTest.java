package io.surety.operators.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the comparison with DuckDB leaves out: failures, rounding, the ends of the range, and the JSON itself. */
class QueryResultsTest {
    private static final String WINDOW =
            "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND)";
    private static final String OUTLIERS = """
            SELECT site, m %s AS high
            FROM (SELECT window_end, site, MEDIAN(level) AS m FROM $W GROUP BY window_end, site)
            JOIN (SELECT window_end, MIN(level) AS lowest, COUNT(*) AS n FROM $W GROUP BY window_end) USING (window_end)
            """;

    private static LocalRun run(String sql, Reading... readings) {
        return new LocalRun(Reading.plan(sql.replace("$W", WINDOW)), List.of(readings), 3, 100, 106);
    }

    private static Reading at(long timeMs, String site, long level) {
        return new Reading(timeMs, site, 1, 1, 150, level);
    }

    private static String result(LocalRun run, long windowEnd, String... key) {
        LocalRun.Subscriber subscriber = run.new Subscriber(windowEnd, List.of(key));
        subscriber.settle(windowEnd);
        return subscriber.write(false);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            -7 / MAX(level)                                    | -3
            MOD(-7, MAX(level))                                | -1
            MAX(level) / 3.0                                   | 0.666667
            -0.000001 / MAX(level)                             | -0.000001
            9000000000000.00 / (MAX(level) * 1000000.0000)     | 4500000.000000
            CAST(-MAX(load) AS BIGINT)                         | -2
            ROUND(AVG(load) / 4, 2)                            | 0.38
            MAX(load) * 0.0000001                              | 0.000000150
            9223372036854775807 > MAX(load)                    | true
            MAX(ts)                                            | 100.25
            TIMESTAMPDIFF(MILLISECOND, MAX(ts), window_end)    | 750
            SUM(load) FILTER (WHERE level > 2)                 | null
            CASE WHEN MAX(level) > 2 THEN 1 / 0 ELSE 5 END     | 5
            COUNT(1 / (level - 2)) FILTER (WHERE level <> 2)   | 0
            MAX(level) <> 2 AND 1 / (MAX(level) - 2) > 0       | false
            1 / (MAX(level) - 2)                               | division by zero
            1e0 / (MAX(level) - 2)                             | division by zero
            MAX(level) * 9223372036854775807                   | too large
            MAX(level) * 1e308                                 | too large
            CAST(MAX(load) * 10 AS DECIMAL(3,2))               | too large
            """)
    void computesAsSqlDoes(String expression, String expected) {
        for (String keys : List.of("", ", site", ", rack")) {
            LocalRun run =
                    run("SELECT " + expression + " AS x FROM $W GROUP BY window_end" + keys, at(100_250, "a", 2));
            if (expected.contains(" ")) {
                assertThatThrownBy(() -> result(run, 101)).hasMessageContaining(expected);
            } else {
                assertThat(result(run, 101)).endsWith("\"rows\":[[" + expected + "]]}");
            }
            assertThat(result(run, 103)).endsWith("\"rows\":[]}");
        }
    }

    @Test
    void aFailureLastsWhileItsCauseIsInTheWindow() {
        LocalRun run = run(
                "SELECT SUM(total) FROM (SELECT window_end, site, SUM(level) AS total FROM $W GROUP BY window_end, site)"
                        + " GROUP BY window_end",
                at(100_000, "a", Long.MAX_VALUE),
                at(101_000, "b", 1));
        LocalRun.Subscriber subscriber = run.new Subscriber(101, List.of());
        assertThat(subscriber.settle(101)).isOne();
        assertThatThrownBy(() -> subscriber.settle(102))
                .hasMessageContaining("window_end 102")
                .isInstanceOfSatisfying(
                        SuretyException.class, error -> assertThat(error.code()).isEqualTo(ErrorCode.QUERY_FAILED));
        subscriber.settle(103);
        assertThat(subscriber.write(false)).endsWith("[[1]]}");
    }

    @Test
    void comparisonsByCountingHoldAtTheEndsOfTheRange() {
        Reading lowest = at(100_000, "a", Long.MIN_VALUE);
        assertThat(result(run(OUTLIERS.formatted(">= lowest"), lowest), 101)).contains("[\"a\",true]");
        assertThat(result(run(OUTLIERS.formatted("> lowest"), lowest), 101)).contains("[\"a\",false]");
        assertThat(result(run(OUTLIERS.formatted("> -1e30"), lowest), 101)).contains("[\"a\",true]");
        assertThat(result(run(OUTLIERS.formatted("< 1e30"), at(100_000, "a", Long.MAX_VALUE)), 101))
                .contains("[\"a\",true]");
    }

    @Test
    void aThresholdFailsOnlyWhereItIsUsed() {
        Reading only = at(100_000, "a", 5);
        assertThatThrownBy(() -> result(run(OUTLIERS.formatted("> 1 / (n - 1)"), only), 101))
                .hasMessageContaining("division");
        assertThat(result(run(OUTLIERS.formatted("> 1 / (n - 1) AND n > 1"), only), 101))
                .contains("[\"a\",false]");
    }

    @Test
    void writesGlobalsRowsAndRemovedKeys() {
        LocalRun run = run(OUTLIERS.formatted("> lowest"), at(100_000, "a\"\n", 1), at(101_000, "b", 2));
        LocalRun.Subscriber subscriber = run.new Subscriber(102, List.of());
        subscriber.settle(102);
        assertThat(subscriber.write(false)).isEqualTo("""
                {"globals":{"lowest":1,"n":2},"columns":["site","high"],"rows":[["a\\"\\n",false],["b",true]]}""");
        subscriber.settle(103);
        assertThat(subscriber.write(true)).endsWith("""
                "rows":[["b",false]],"removed":[["a\\"\\n"]]}""");
        subscriber.settle(104);
        assertThat(subscriber.write(true)).isEqualTo("""
                {"globals":{"lowest":null,"n":null},"columns":["site","high"],"rows":[],"removed":[["b"]]}""");
    }

    @Test
    void aDescendingPercentileCountsFromTheTop() {
        LocalRun run = run(
                "SELECT PERCENTILE_DISC(0) WITHIN GROUP (ORDER BY level DESC), PERCENTILE_DISC(0.5) WITHIN GROUP"
                        + " (ORDER BY level DESC), MEDIAN(level) FROM $W GROUP BY window_end",
                at(100_000, "a", 1),
                at(100_000, "b", 2));
        assertThat(result(run, 101)).endsWith("[[2,2,1]]}");
    }

    @Test
    void findsOneRowByAKeyThatIsNotSelected() {
        LocalRun run = run(
                "SELECT MAX(level) AS top FROM $W GROUP BY rack, site, window_end",
                at(100_000, "a", 1),
                at(100_000, "b", 2));
        assertThat(result(run, 101, "1", "b")).endsWith("\"rows\":[[2]]}");
        assertThat(result(run, 101, "2", "b")).endsWith("\"rows\":[]}");
        assertThatThrownBy(() -> result(run, 101, "1")).hasMessageContaining("key is [rack, site]");
        assertThatThrownBy(() -> result(run, 101, "b", "1")).hasMessageContaining("rack is BIGINT");
    }
}
