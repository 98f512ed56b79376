package io.surety.sql;

import static io.surety.sql.Examples.VOLTLINE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.surety.protocol.Column;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.Gather;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Stage;
import io.surety.query.plan.WindowAggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The shape of plans, and refusals. What plans compute is tested with the operators. */
class PlannerTest {
    private static final String HOP = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)";
    private static final String PLUGS =
            "(SELECT window_end, home, plug, MEDIAN(load) AS m FROM $W GROUP BY window_end, home, plug)";
    private static final String FLEET = "(SELECT window_end, MEDIAN(load) AS g FROM $W GROUP BY window_end)";

    private static QueryPlan plan(String sql) {
        String expanded = sql.replace("$P", PLUGS).replace("$F", FLEET).replace("$W", HOP);
        Object manifest = Map.of("tasks", Map.of("t", Map.of("sql", expanded, "contract", Map.of("ceiling", "6s"))));
        return ManifestCompiler.compile(Json.MAPPER.writeValueAsString(manifest), VOLTLINE)
                .tasks()
                .getFirst()
                .plan();
    }

    @Test
    void outliersCountInsteadOfFindingMedians() {
        QueryPlan plan = VOLTLINE.tasks().get(1).plan();
        assertThat(plan.globals()).extracting(GlobalAggregate::name).containsExactly("fleet_median");
        assertThat(plan.globals().getFirst().windowSeconds()).isEqualTo(86_400);
        assertThat(plan.keyed().longestWindowSeconds()).isEqualTo(3600);
        assertThat(plan.keyed().windows().getFirst().aggregates())
                .extracting(WindowAggregate::kind)
                .containsExactly(WindowAggregate.Kind.QUANTILE_EXCEEDS);
        assertThat(plan.keyed().feeds().getFirst().stages()).last().isInstanceOf(Stage.Regroup.class);
        assertThat(plan.gather().keys()).extracting(Column::name).containsExactly("home");
        assertThat(plan.columns()).extracting(Column::name).containsExactly("home", "above", "plugs", "share");
    }

    @Test
    void voltlinesTasksShareOneMeasure() {
        assertThat(VOLTLINE.tasks().stream()
                        .map(TaskDefinition::plan)
                        .flatMap(plan -> plan.globals().stream())
                        .map(GlobalAggregate::measure)
                        .distinct())
                .hasSize(1);
    }

    @Test
    void selectedGlobalsAndWindowEndStayOutOfTheFeed() {
        QueryPlan plan = plan("SELECT window_end, g, home, plug, m > g AS high FROM $P JOIN $F USING (window_end)");
        assertThat(plan.keyed().feeds().getFirst().stages()).isEmpty();
        assertThat(plan.gather().shown()).extracting(Gather.Shown::name).containsExactly("g");
    }

    @Test
    void aSelectedQuantileIsNotReplaced() {
        QueryPlan plan = plan("SELECT home, plug, m FROM $P JOIN $F USING (window_end) WHERE g < m");
        assertThat(plan.keyed().windows().getFirst().aggregates())
                .extracting(WindowAggregate::kind)
                .containsExactly(WindowAggregate.Kind.QUANTILE);
    }

    @Test
    void eachPartitionPublishesOnlyItsOwnTopRows() {
        KeyedPlan keyed = Examples.task("home-reports.yaml", "top_homes").plan().keyed();
        assertThat(keyed.feeds().getFirst().stages()).last().isInstanceOf(Stage.Top.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SUM(load) AS load", "-MAX(plug) AS load", "-home AS load"})
    void anAggregateInOrderByReadsColumnsAndNotSelectedNames(String selected) {
        String query = "SELECT " + selected + " FROM $W r GROUP BY window_end, home ORDER BY %s DESC LIMIT 3";
        assertThat(plan(query.formatted("SUM(load) + 1"))).isEqualTo(plan(query.formatted("SUM(r.load) + 1")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "select HOME, sum(Load) from $W group by WINDOW_END, home;",
                "SELECT r.home FROM TABLE($W) AS r WHERE plug != 3 AND home % 2 = 0 GROUP BY window_start, window_end, r.home",
                "SELECT ALL SUM(ALL m) FROM $P p JOIN $F f ON p.window_end = f.window_end AND m > g GROUP BY p.window_end",
                "SELECT * FROM $P p, $F f WHERE p.window_end = f.window_end AND m > g",
                "SELECT * FROM $F NATURAL JOIN $P WHERE window_end > TIMESTAMP '2027-01-01 00:00:00'",
                "SELECT window_end - INTERVAL '3600' SECOND, home FROM $P",
                "SELECT window_end - INTERVAL '0.001000' SECOND > TIMESTAMP '2027-01-01 00:00:00.123000' FROM $P",
                "SELECT * FROM (SELECT * FROM $P ORDER BY m LIMIT 9) ORDER BY m DESC LIMIT 3",
                "SELECT home FROM (SELECT * FROM $P ORDER BY m LIMIT 9) GROUP BY window_end, home LIMIT 3",
                "SELECT * FROM $P JOIN $F a USING (window_end) JOIN $F b USING (window_end)",
                "WITH p (w, h, q, v) AS $P SELECT h, MAX(v) FROM p GROUP BY w, h ORDER BY 2 DESC, -h LIMIT 3 OFFSET 1",
                "WITH lit AS (SELECT * FROM readings WHERE load > 0) SELECT COUNT(*) FROM TUMBLE(TABLE lit, DESCRIPTOR(ts),"
                        + " INTERVAL '90' SECOND) GROUP BY window_end",
                "SELECT home, COUNT(*) AS value FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '300' SECOND, INTERVAL '3600'"
                        + " SECOND) WHERE ts >= TIMESTAMP '2027-01-01 00:00:00' GROUP BY window_end, home FETCH FIRST 3 ROWS ONLY",
                "SELECT home, TIMESTAMPDIFF(SECOND, MAX(ts), window_end), AVG(CAST(load AS DOUBLE PRECISION)) FROM $W"
                        + " GROUP BY window_end, home ORDER BY home",
            })
    void takesOtherSpellings(String sql) {
        assertThat(plan(sql).columns()).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELEC 1                                                                  | column 1: syntax error
            SELECT home,\\n  lod FROM $W                                             | line 2, column 3: Column 'lod' not found
            SELECT COUNT(*) FROM meters                                              | column 22: Object 'meters' not found
            SELECT 1; SELECT 2                                                       | column 11: a task is one SELECT
            DELETE FROM readings                                                     | a task is one SELECT
            ;                                                                        | syntax error
            SELECT 1                                                                 | needs a FROM
            SELECT load FROM $W                                                      | must aggregate its readings
            SELECT COUNT(*) FROM readings                                            | column 22: a stream is read through HOP
            SELECT COUNT(*) FROM $W                                                  | grouped by window_end
            SELECT plug FROM $W GROUP BY window_end, home                            | column 8: Expression 'plug' is not being grouped
            SELECT COUNT(*) FROM $W GROUP BY window_end, load                        | only by window_end and the stream's key
            SELECT COUNT(*) FROM $W GROUP BY window_end, ROLLUP(home)                | ROLLUP is not supported
            SELECT STDDEV_POP(load) FROM $W GROUP BY window_end                      | column 8: STDDEV_POP is not supported
            SELECT SUM(DISTINCT plug) FROM $W GROUP BY window_end                    | column 8: DISTINCT is supported only in COUNT
            SELECT COUNT(DISTINCT home, plug) FROM $W GROUP BY window_end            | column 8: COUNT takes one argument
            SELECT SQRT(SUM(load)) FROM $W GROUP BY window_end                       | column 8: SQRT is not supported
            SELECT SUM(load * 1e0) FROM $W GROUP BY window_end                       | aggregated as exact numbers
            SELECT SUM(load * 0.0000000000000001) FROM $W GROUP BY window_end        | needs 19 decimal places
            SELECT MIN(window_end) FROM $W GROUP BY window_end                       | single readings cannot be combined
            SELECT CAST(m AS VARCHAR) FROM $P                                        | CAST can give
            SELECT CAST(MAX(ts) AS TIMESTAMP(0)) FROM $W GROUP BY window_end         | CAST can give
            SELECT CAST(m AS BIGINT FORMAT '9') FROM $P                              | FORMAT is not supported
            SELECT SUM(m) OVER (PARTITION BY home) FROM $P                           | OVER is not supported
            SELECT DISTINCT home FROM $P                                             | DISTINCT is not supported
            SELECT home FROM $P UNION ALL SELECT home FROM $P                        | UNION is not supported
            SELECT home FROM $P WHERE m > (SELECT g FROM $F)                         | JOIN it USING (window_end)
            SELECT a.home FROM $P a JOIN $P b USING (window_end)                     | must be on the right side
            SELECT home FROM $P JOIN $F ON m > g                                     | must be on window_end
            SELECT home FROM $P CROSS JOIN $F                                        | must be on window_end
            SELECT home FROM $P FULL JOIN $F USING (window_end)                      | only JOIN and LEFT JOIN
            SELECT home FROM $P ORDER BY m OFFSET 2                                  | OFFSET needs a LIMIT
            SELECT * FROM (SELECT * FROM $P ORDER BY m DESC)\\nLIMIT 3                | line 2, column 7: a subquery's ORDER BY
            WITH t AS (SELECT * FROM $P ORDER BY m LIMIT 9) SELECT m FROM t LIMIT 3  | a subquery's ORDER BY
            SELECT m FROM (SELECT * FROM (SELECT * FROM $P ORDER BY m)) JOIN $F USING (window_end) LIMIT 3 | a subquery's ORDER BY
            SELECT window_end > TIMESTAMP '2027-01-01 00:00:00.0005' FROM $P         | column 21: times are whole milliseconds
            SELECT window_end + INTERVAL '0.0005' SECOND FROM $P                     | column 21: times are whole milliseconds
            SELECT window_end - INTERVAL '1:00.001001' MINUTE TO SECOND FROM $P      | times are whole milliseconds
            SELECT home FROM $P LIMIT 1, 2 OFFSET 3                                  | 'LIMIT start, count' is not allowed
            SELECT home, m FROM $P ORDER BY 2.5 LIMIT 1                              | a whole number
            SELECT home, m FROM $P ORDER BY 4294967298 LIMIT 1                       | a whole number
            SELECT COUNT(*) AS n FROM $W GROUP BY window_end, home ORDER BY SUM(n) LIMIT 1 | cannot be nested
            SELECT COUNT(*) FROM $W GROUP BY window_end, ()                          | a list in parentheses
            SELECT * FROM (SELECT window_end, -m FROM $P) NATURAL JOIN (SELECT window_end, -g FROM $F) | a column with no name
            WITH t AS (SELECT m FROM $P), T AS (SELECT -m AS m FROM $P) SELECT m FROM t | already has a query called T
            WITH RECURSIVE readings AS (SELECT * FROM readings) SELECT * FROM $F     | column 16: WITH RECURSIVE is not supported
            SELECT window_end + INTERVAL '613566757' WEEK(9) FROM $P                 | column 21: INTERVAL '613566757' WEEK(9) is too long
            SELECT CAST(home AS INTERVAL SECOND) FROM $P                             | column 8: CAST can give
            SELECT "PERCENTILE_DISC WITHIN GROUP"(load) FROM $W GROUP BY window_end  | column 8: write PERCENTILE_DISC(fraction)
            SELECT /*+ fast */ m FROM $P                                             | column 8: fast is not supported here
            SELECT m FROM $P\\nWINDOW w AS (ORDER BY 1)                               | line 2, column 13: w AS (ORDER BY 1) is not supported here
            SELECT COUNT(*) FROM $F JOIN TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, 5) USING (window_end) | Cannot apply 'TUMBLE'
            SELECT home FROM $P LIMIT ?                                              | a whole number
            SELECT COUNT(*) FROM $W JOIN $F USING (window_end) WHERE load > g GROUP BY window_end | single readings
            SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY load) FROM $W GROUP BY window_end  | PERCENTILE_CONT is not
            SELECT PERCENTILE_DISC(1.5) WITHIN GROUP (ORDER BY load) FROM $W GROUP BY window_end  | from 0 to 1
            """)
    void refusesWithPlaceAndReason(String sql, String detail) {
        assertRefused(sql.translateEscapes(), detail);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            INTERVAL '0' SECOND, INTERVAL '1' HOUR                      | column 58: windows and slides are whole seconds
            INTERVAL '1.5' SECOND, INTERVAL '1' HOUR                    | whole seconds
            INTERVAL '1.0001' SECOND, INTERVAL '1' HOUR                 | whole milliseconds
            INTERVAL '-1' SECOND, INTERVAL '1' HOUR                     | whole seconds
            INTERVAL '1' HOUR, INTERVAL '1' SECOND                      | takes the slide first
            INTERVAL '1' SECOND, INTERVAL '1' MONTH                     | no fixed length
            INTERVAL '1' SECOND, INTERVAL '1' HOUR, INTERVAL '0.5' SECOND | column 98: an offset is whole seconds
            INTERVAL '2' SECOND, INTERVAL '1' HOUR                      | share one slide
            """)
    void refusesWindows(String intervals, String detail) {
        assertRefused(
                "SELECT COUNT(*) FROM HOP(TABLE readings, DESCRIPTOR(ts), " + intervals
                        + ") JOIN $F USING (window_end) GROUP BY window_end",
                detail);
    }

    @Test
    void offsetsThatDifferByWholeSlidesAreTheSame() {
        String query = """
                SELECT a.n FROM (SELECT window_end, COUNT(*) AS n FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' DAY,
                  INTERVAL '-1' HOUR) GROUP BY window_end) a JOIN (SELECT window_end FROM HOP(TABLE readings, DESCRIPTOR(ts),
                  INTERVAL '1' DAY, INTERVAL '7' DAY%s) GROUP BY window_end) USING (window_end)""";

        assertThat(plan(query.formatted(", INTERVAL '47' HOUR")).offsetSeconds())
                .isEqualTo(23 * 3600);
        assertRefused(query.formatted(""), "share one offset");
    }

    @Test
    void aDistinctCountSendsValuesOnlyIfPartitionsMayShareThem() {
        String query = "SELECT COUNT(DISTINCT %s), MEDIAN(load) FROM $W GROUP BY window_end%s";
        KeyedPlan loads = plan(query.formatted("load", "")).keyed();

        assertThat(plan(query.formatted("home", "")).keyed().feeds().getFirst().keyCount())
                .isZero();
        assertThat(plan(query.formatted("load", ", home"))
                        .keyed()
                        .feeds()
                        .getFirst()
                        .keyCount())
                .isOne();
        assertThat(loads.windows().getFirst().valueGroups()).hasSize(1);
        assertThat(loads.windows().getFirst().aggregates()).isEmpty();
        assertThat(plan(query.formatted("plug", ""))
                        .keyed()
                        .windows()
                        .getFirst()
                        .keyPositions())
                .containsExactly(1);
    }

    @Test
    void refusesQueriesPastTheLimits() {
        assertRefused("SELECT " + "(".repeat(20_000) + "m" + ")".repeat(20_000) + " FROM $P", "nested");
        assertRefused("SELECT m" + " + m".repeat(150) + " FROM $P", "nested");
        assertRefused("SELECT m" + ", m".repeat(70) + " FROM $P", "64 columns");
        assertRefused("SELECT m + m AS m FROM (".repeat(30) + "SELECT m FROM $P" + ")".repeat(30), "terms");
    }

    @Test
    void aMangledQueryIsPlannedOrRefusedButNeverCrashes() {
        List<String> extras =
                List.of(("NULL|*|()|?|DISTINCT|LATERAL|RECURSIVE|ALL|'x'|1e400|DATE '2027-01-01'|X'00'|(1, 2)|--|"
                                + "CURRENT_TIMESTAMP|INTERVAL '1' YEAR|INTERVAL 1 HOUR|VALUES (1)|ARRAY[1]|::|TIMESTAMP 'x'|OVER ()|"
                                + "WITHIN GROUP (ORDER BY 1)|FILTER (WHERE TRUE)|AS|NOT|99999999999999999999|readings|window_start")
                        .split("\\|"));
        List<String> queries = Stream.of("voltline", "response-times", "plug-medians", "home-reports")
                .flatMap(name -> ManifestCompiler.compile(Examples.text(name + ".yaml"), VOLTLINE).tasks().stream())
                .map(task -> task.sql()
                        .replace("requests", "readings")
                        .replace("millis", "load")
                        .replace("service", "plug"))
                .toList();
        SplittableRandom random = new SplittableRandom(1);
        int planned = 0;
        for (int round = 0; round < Integer.getInteger("queries.mangled", 1000); round++) {
            String sql = queries.get(random.nextInt(queries.size()));
            List<String> words = new ArrayList<>(Pattern.compile("'[^']*'|[\\w.]+|\\S")
                    .matcher(sql)
                    .results()
                    .map(MatchResult::group)
                    .toList());
            List<String> source = random.nextBoolean() ? extras : words;
            String word = source.get(random.nextInt(source.size()));
            int at = random.nextInt(words.size());
            words.subList(at, Math.min(words.size(), at + random.nextInt(3))).clear();
            words.add(at, random.nextInt(5) == 0 ? "" : word);
            String mangled = String.join(" ", words);
            Throwable thrown = catchThrowable(() -> plan(mangled));
            planned += thrown == null ? 1 : 0;
            if (thrown != null) {
                assertThat(thrown)
                        .as(mangled)
                        .isInstanceOf(SuretyException.class)
                        .message()
                        .doesNotContain("java.", "org.apache");
            }
        }
        assertThat(planned).isPositive();
    }

    private static void assertRefused(String sql, String detail) {
        assertThatThrownBy(() -> plan(sql))
                .hasMessageStartingWith("tasks.t.sql, line ")
                .hasMessageContaining(detail)
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.UNSUPPORTED_QUERY));
    }
}
