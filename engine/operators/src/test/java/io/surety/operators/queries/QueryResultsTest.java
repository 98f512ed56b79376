package io.surety.operators.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
            MAX(level) / 3.                                    | 0.666667
            MAX(level) / (-3.)                                 | -0.666667
            -100. * COUNT(*) / 3                               | -33.333333
            SUM(CASE WHEN level = 2. THEN 1. ELSE 0 END) / 4   | 0.250000
            MAX(level) / (3 /* not 3. */)                      | 0
            MAX(level) IN (2., 3)                              | true
            PERCENTILE_DISC(1.) WITHIN GROUP (ORDER BY level)  | 2
            -0.000001 / MAX(level)                             | -0.000001
            9000000000000.00 / (MAX(level) * 1000000.0000)     | 4500000.000000
            CAST(-MAX(load) AS BIGINT)                         | -2
            ROUND(AVG(load) / 4, 2)                            | 0.38
            MOD(9223372036854775807, MAX(load))                | 1.00
            100000000000000000 - (MAX(load) + 9000000000000000)| 90999999999999998.50
            MAX(load) * 0.0000001                              | 0.000000150
            9223372036854775807 > MAX(load)                    | true
            MAX(ts)                                            | 100.25
            TIMESTAMPDIFF(MILLISECOND, MAX(ts), window_end)    | 750
            SUM(load) FILTER (WHERE level > 2)                 | null
            CASE WHEN MAX(level) > 2 THEN 1 / 0 ELSE 5 END     | 5
            COUNT(1 / (level - 2)) FILTER (WHERE level <> 2)   | 0
            MAX(level) <> 2 AND 1 / (MAX(level) - 2) > 0       | false
            MAX(load) IN (7, 1.5, -3)                          | true
            MAX(load) IN (150, 1.501, 9223372036854775807)     | false
            MAX(level) IN (2.0, 3)                             | true
            MAX(level) IN (1, 3, NULL)                         | null
            MAX(level) NOT IN (1, MIN(level), 3)               | false
            MAX(level) IN (1, 2e0)                             | true
            AVG(level) IN (1, 2)                               | true
            SUM(load) FILTER (WHERE level > 2) IN (0, 1)       | null
            COUNT(*) FILTER (WHERE site IN ('c', 'a', 'b'))    | 1
            COUNT(*) FILTER (WHERE site IN ('A', 'b'))         | 0
            1 / (MAX(level) - 2) IN (0, 1)                     | division by zero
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

    /** Each runs from counts, at one partition, across partitions, and over rows in both of those ways. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            AVG($)                                                | 0.1     | 1 1 1                | 0.1
            AVG($) >= 0.1                                         | 0.1     | 1 1 1                | true
            ROUND(AVG($), 2)                                      | 0.001   | 9085 9085 9085       | 9.09
            AVG($)                                                | 1       | MAX MAX MAX          | 9.223372036854776E18
            AVG($)                                                | 0.001   | MIN MIN 0 0          | -4.611686018427388E15
            SUM(CAST($ AS DOUBLE))                                | 1       | MAX MAX              | 1.8446744073709552E19
            SUM($)                                                | 1       | MAX MIN MAX MIN MAX MIN | -3
            PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY $ DESC)   | 1       | MIN 1 2              | 1
            PERCENTILE_DISC(1) WITHIN GROUP (ORDER BY $ DESC)     | 0.01    | MIN MAX              | -92233720368547758.08
            COUNT(DISTINCT $)                                     | 1       | MIN 0 0 7 MIN 7 MAX  | 4
            COUNT(DISTINCT $) FILTER (WHERE $ > 0)                | 1       | 0 -1                 | 0
            """)
    void anAggregateIsTheSameWhereverItRuns(String aggregate, String unit, String levels, String expected) {
        String[] values = levels.replace("MAX", "" + Long.MAX_VALUE)
                .replace("MIN", "" + Long.MIN_VALUE)
                .split(" ", -1);
        String ofReadings = "SELECT " + aggregate.replace("$", "level * " + unit) + " FROM $W GROUP BY window_end";
        String ofRows = "SELECT " + aggregate.replace("$", "x") + " FROM (SELECT window_end, site, rack, device,"
                + " MAX(level) * " + unit
                + " AS x FROM $W GROUP BY window_end, site, rack, device) GROUP BY window_end";
        for (String keys : List.of("", ", site", ", rack")) {
            Reading[] readings = new Reading[values.length];
            Arrays.setAll(
                    readings,
                    i -> new Reading(
                            100_000, keys.equals(", site") ? "a" : "s" + i % 2, 1, i, 0, Long.parseLong(values[i])));
            for (String sql : List.of(ofReadings + keys, ofRows + keys)) {
                assertThat(result(run(sql, readings), 101)).as(sql).endsWith("\"rows\":[[" + expected + "]]}");
            }
        }
    }

    @Test
    void aKeyWithSeveralValuesIsCountedOnce() {
        LocalRun run = run(
                "SELECT COUNT(DISTINCT site), MEDIAN(level) FROM $W GROUP BY window_end, rack",
                at(100_000, "a", 1),
                at(100_001, "a", 2));

        assertThat(result(run, 101)).endsWith("[[1,1]]}");
    }

    @Test
    void aMeanOfMeansIsRoundedOnce() {
        LocalRun run = run(
                "SELECT AVG(m) FROM (SELECT window_end, site, AVG(level * 0.1) AS m FROM $W GROUP BY window_end, site)"
                        + " GROUP BY window_end",
                at(100_000, "a", 1),
                at(100_000, "b", 1),
                at(100_000, "c", 1));

        assertThat(result(run, 101)).endsWith("[[0.1]]}");
    }

    @Test
    void keysBreakTiesInTheOrderOfGroupBy() {
        Reading[] readings = {new Reading(100_000, "a", 2, 1, 0, -1), new Reading(100_000, "z", 1, 1, 0, -2)};
        String tied = "SELECT site FROM $W GROUP BY window_end, rack, site ORDER BY COUNT(*) LIMIT 1";
        String byMean = "SELECT m FROM (SELECT window_end, AVG(level) AS m FROM $W GROUP BY window_end, site)"
                + " GROUP BY window_end, m LIMIT 1";

        assertThat(result(run(tied, readings), 101)).endsWith("[[\"z\"]]}");
        assertThat(result(run(byMean, readings), 101)).endsWith("[[-2.0]]}");
    }

    @Test
    void aFailureLastsWhileItsCauseIsInTheWindow() {
        LocalRun run = run(
                "SELECT SUM(total) FROM (SELECT window_end, site, SUM(level) AS total FROM $W GROUP BY window_end, site)"
                        + " GROUP BY window_end",
                at(100_000, "a", Long.MAX_VALUE),
                at(101_000, "b", 1));
        LocalRun.Subscriber subscriber = run.new Subscriber(101, List.of());
        assertThat(subscriber.settle(101)).isTrue();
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
                "rows":[["b",false]],"removed":[["a\\"\\n"]],"withheld":[]}""");
        subscriber.settle(104);
        assertThat(subscriber.write(true)).isEqualTo("""
                {"globals":{"lowest":null,"n":null},"columns":["site","high"],"rows":[],"removed":[["b"]],"withheld":[]}""");
    }

    @Test
    void showsBothOfTwoGlobalsThatShareAName() {
        LocalRun run = run("""
                SELECT site FROM (SELECT window_end, site FROM $W GROUP BY window_end, site)
                JOIN (SELECT window_end, MIN(level) AS m FROM $W GROUP BY window_end) low USING (window_end)
                JOIN (SELECT window_end, MAX(level) AS m FROM $W GROUP BY window_end) high USING (window_end)
                JOIN (SELECT window_end, COUNT(*) AS n FROM $W GROUP BY window_end) USING (window_end)
                """, at(100_000, "a", 1), at(100_000, "b", 5));
        assertThat(result(run, 101)).startsWith("{\"globals\":{\"m\":1,\"high.m\":5,\"n\":2},");
    }

    @Test
    void aListOfIdsTakesLittleMoreOfAPlanThanOfItsQuery() {
        String ids =
                IntStream.range(0, 1000).mapToObj(id -> "" + (100_000 + id)).collect(Collectors.joining(","));
        String sql = "SELECT SUM(level) FROM $W WHERE level IN (" + ids + ") GROUP BY window_end";
        assertThat(Json.MAPPER.writeValueAsString(Reading.plan(sql.replace("$W", WINDOW))))
                .hasSizeLessThan(4 * ids.length());
        assertThat(result(run(sql, at(100_000, "a", 100_999), at(100_000, "b", 101_000)), 101))
                .endsWith("[[100999]]}");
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
    void findsRowsByLeadingKeysThatAreNotSelected() {
        LocalRun run = run(
                "SELECT MAX(level) AS top FROM $W GROUP BY rack, site, window_end",
                at(100_000, "a", 1),
                at(100_000, "b", 2));
        assertThat(result(run, 101, "1", "b")).endsWith("\"rows\":[[2]]}");
        assertThat(result(run, 101, "2", "b")).endsWith("\"rows\":[]}");
        assertThat(result(run, 101, "1")).endsWith("\"rows\":[[1],[2]]}");
        assertThatThrownBy(() -> result(run, 101, "1", "b", "c")).hasMessageContaining("key is [rack, site]");
        assertThatThrownBy(() -> result(run, 101, "b", "1")).hasMessageContaining("rack is BIGINT");
    }
}
