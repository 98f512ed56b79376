package io.surety.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.Column;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.graph.Vertex;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What joins and tasks that read tasks are planned as, and why others are refused. The simulation checks their results. */
class GraphPlanningTest {
    private static final String READINGS = "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)";
    private static final Manifest GRID = Examples.VOLTLINE.with(ManifestCompiler.compile("""
            tables:
              homes: {columns: {since: TIMESTAMP, home: BIGINT, feeder: VARCHAR, fuse: BIGINT}, time: since, key: [home], lateness: 7s}
              feeders: {columns: {since: TIMESTAMP, feeder: VARCHAR, region: VARCHAR}, time: since, key: [feeder], lateness: 1s}
            """, Examples.VOLTLINE));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT feeder, SUM(load) AS s FROM $R AS r JOIN homes $AT r.ts AS h ON r.home = h.home GROUP BY window_end, feeder | TableJoin LOCAL BY_KEY (ts feeder load), Combine LOCAL (ts feeder count 0 sum 1)
            SELECT home, fuse, COUNT(*) AS n FROM $R AS r LEFT JOIN homes $AT r.ts USING (home) GROUP BY window_end, home, fuse | TableJoin LOCAL BY_KEY (ts home fuse has fuse), Combine LOCAL (ts home fuse has fuse count 0)
            SELECT MEDIAN(load) AS m FROM $R AS r, homes $AT r.ts AS h WHERE r.plug = h.home AND feeder = 'a' GROUP BY window_end | TableJoin LOCAL BROADCAST (ts home feeder plug load)
            SELECT region, COUNT(*) AS n FROM $R AS r JOIN homes $AT ts AS h USING (home) JOIN feeders $AT ts AS f USING (feeder) GROUP BY window_end, region | TableJoin LOCAL BY_KEY (ts home feeder), TableJoin LOCAL BROADCAST (ts region), Combine LOCAL (ts region count 0)
            SELECT home, window_end FROM outliers_1h WHERE share > 0.5 | TaskRows BY_KEY (window_time home share has share)
            SELECT home FROM outliers_1h AS a LEFT JOIN outliers_1h AS b USING (window_end, home) WHERE home > 3 | TaskRows BY_KEY (window_time home), KeyJoin BY_KEY BY_KEY (window_time home)
            SELECT fuse FROM (SELECT window_end, home / 10 AS block FROM outliers_1h) AS o JOIN homes $AT o.window_end ON block = home | TaskRows BY_KEY (window_time home), TaskRows BY_KEY (window_time block_0 has block_0 home), TableJoin BY_KEY BY_KEY (window_time home fuse has fuse)
            SELECT region, COUNT(*) AS n FROM $R AS r LEFT JOIN homes $AT ts AS h ON r.home = h.home AND plug > 0 JOIN feeders $AT ts USING (feeder) GROUP BY window_end, region | TableJoin LOCAL BY_KEY (ts home feeder plug present), TableJoin LOCAL BROADCAST (ts region feeder feeder plug present), Combine LOCAL (ts region count 1 count 0)
            SELECT plug, SUM(load) AS s, MAX(load) FILTER (WHERE load < 9) AS m FROM $R GROUP BY window_end, plug | Combine LOCAL (ts plug count 0 sum 1 count 2 max 2)
            SELECT plug, SUM(load) AS s, MEDIAN(load) AS m FROM $R GROUP BY window_end, plug | Rekey LOCAL (ts plug load)
            SELECT fleet_median FROM fleet_24h | TaskRows BY_KEY (window_time present fleet_median has fleet_median)
            SELECT home FROM HOP(TABLE outliers_1h, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '5' MINUTE) GROUP BY window_end, home HAVING MIN(share) > 0.5 | TaskRows BY_KEY (window_time home share has share)
            SELECT o.home, feeder FROM outliers_1h AS o LEFT JOIN homes $AT o.window_end AS h ON o.home = h.home | TaskRows BY_KEY (window_time home), TableJoin BY_KEY BY_KEY (window_time home feeder)
            SELECT home FROM fleet_24h JOIN outliers_1h USING (window_end) | TaskRows BY_KEY (window_time home), TaskRows BY_KEY (window_time present), KeyJoin BY_KEY BROADCAST (window_time home)
            SELECT home, plug FROM (SELECT window_end, home, plug FROM $R GROUP BY window_end, home, plug) LEFT JOIN outliers_1h USING (window_end, home) | TaskRows BY_KEY (window_time home plug), TaskRows BY_KEY (window_time home), KeyJoin BY_KEY BY_KEY (window_time home plug)
            """)
    void verticesCarryOnlyWhatIsRead(String sql, String vertices) {
        TaskDefinition task = compile(sql, "{ceiling: 9s}");
        assertThat(task.upstream().vertices().stream()
                        .map(GraphPlanningTest::describe)
                        .collect(Collectors.joining(", ")))
                .isEqualTo(vertices);
        assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(task), TaskDefinition.class))
                .isEqualTo(task);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT feeder FROM homes | {ceiling: 9s} | column 20: a table is read as the right side of a join
            SELECT feeder FROM outliers_1h JOIN homes USING (home) | {ceiling: 9s} | FOR SYSTEM_TIME AS OF a time
            SELECT feeder FROM $R AS r JOIN homes $AT r.window_end USING (home) GROUP BY window_end, feeder | {ceiling: 9s} | AS OF the time column of readings
            SELECT o.home FROM outliers_1h AS o JOIN fleet_24h $AT o.window_end USING (window_end) | {ceiling: 9s} | FOR SYSTEM_TIME is for a table
            SELECT feeder FROM outliers_1h AS o JOIN homes $AT o.window_end AS h ON o.home < h.home | {ceiling: 9s} | right side's whole key, so home must equal
            SELECT a.home FROM outliers_1h AS a JOIN outliers_1h AS b USING (window_end) | {ceiling: 9s} | right side's whole key, so home must equal
            SELECT home FROM outliers_1h AS a JOIN outliers_1h AS b USING (home) | {ceiling: 9s} | a join must be on window_end
            SELECT COUNT(*) FROM $R AS r JOIN outliers_1h USING (window_end, home) GROUP BY window_end | {ceiling: 9s} | aggregate them first
            SELECT COUNT(*) FROM TUMBLE(TABLE fleet_24h, DESCRIPTOR(window_end), INTERVAL '5' SECOND) GROUP BY window_end | {ceiling: 9s} | DESCRIPTOR(window_time)
            SELECT feeder FROM outliers_1h AS o JOIN homes AS h $AT o.window_end USING (home) | {ceiling: 9s} | comes before its alias
            SELECT feeder FROM readings AS r JOIN homes $AT r.ts USING (home) GROUP BY window_end, feeder | {ceiling: 9s} | comes from HOP, TUMBLE or a task
            SELECT window_start FROM outliers_1h | {ceiling: 9s} | only window_end and window_time
            SELECT fuse FROM outliers_1h JOIN homes $AT window_end USING (home) WHERE feeder = \\"a\\" | {ceiling: 9s} | in single quotes
            SELECT home FROM outliers_1h AS o JOIN homes $AT window_end AS h ON o.home = h.home | {ceiling: 9s} | or join USING it
            SELECT COUNT(*) FROM TUMBLE(TABLE fleet_24h, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY window_end | {ceiling: 9s} | or a task's window_time
            SELECT home FROM outlier_1h | {ceiling: 9s} | tasks are: feeders, homes, readings, outliers_1h
            SELECT INTEGRAL(load, INTERVAL '1' MINUTE) FROM $R GROUP BY window_end, home | {ceiling: 9s} | column 8: INTEGRAL follows the readings of one whole key, so it needs exactly GROUP BY window_end, home, plug.
            SELECT ARG_MAX(load, ts) FROM $R GROUP BY window_end | {ceiling: 9s} | put that in a subquery
            SELECT ARG_MIN(load, ts) FROM $R AS r JOIN homes $AT r.ts USING (home) GROUP BY window_end, home, plug, feeder | {ceiling: 9s} | aggregate or join its rows
            SELECT ARG_MAX(plug, load) FROM $R GROUP BY window_end, home, plug | {ceiling: 9s} | column 22: the second argument of ARG_MAX must be the time column
            SELECT ARG_MAX(load > 1, ts) FROM $R GROUP BY window_end, home, plug | {ceiling: 9s} | takes a number or a timestamp
            SELECT INCREASE(load) FROM $R GROUP BY window_end, home, plug | {ceiling: 9s} | write INCREASE(x, INTERVAL
            SELECT INTEGRAL() FROM $R GROUP BY window_end, home, plug | {ceiling: 9s} | write INTEGRAL(x, INTERVAL
            SELECT MEDIAN() FROM $R GROUP BY window_end | {ceiling: 9s} | MEDIAN takes one argument
            SELECT INCREASE(load, 60) FROM $R GROUP BY window_end, home, plug | {ceiling: 9s} | a constant such as INTERVAL
            SELECT INCREASE(ts, INTERVAL '1' MINUTE) FROM $R GROUP BY window_end, home, plug | {ceiling: 9s} | a number is needed
            SELECT INCREASE(DISTINCT load, INTERVAL '1' MINUTE) FROM $R GROUP BY window_end, home, plug | {ceiling: 9s} | DISTINCT is supported only in COUNT
            SELECT INTEGRAL(load, INTERVAL '0' SECOND) FROM $R GROUP BY window_end, home, plug | {ceiling: 9s} | from 1 millisecond to 366 days
            SELECT INTEGRAL(load, INTERVAL '1' MONTH) FROM $R GROUP BY window_end, home, plug | {ceiling: 9s} | no fixed length
            SELECT INTEGRAL(CAST(load AS DECIMAL(18,16)), INTERVAL '1' MINUTE) FROM $R GROUP BY window_end, home, plug | {ceiling: 9s} | adds 3 decimal places
            SELECT ARG_MAX(share, window_time) FROM outliers_1h GROUP BY window_end, home | {ceiling: 9s} | not aggregated rows
            SELECT INTEGRAL(share, INTERVAL '1' MINUTE) FROM TUMBLE(TABLE outliers_1h, DESCRIPTOR(window_time), INTERVAL '5' SECOND) GROUP BY window_end, home | {ceiling: 9s} | CAST the argument to DECIMAL
            SELECT * FROM t | {ceiling: 9s} | in a cycle: t reads t
            SELECT home FROM outliers_24h | {ceiling: 9s} | tasks.t.contract.fallback: needs {inherit: true}
            SELECT home FROM outliers_1h | {ceiling: 5500ms} | shorter than the ceiling of task outliers_1h (6s)
            SELECT fleet_median FROM fleet_now | {ceiling: 2s, fallback: {inherit: true}} | lateness of stream readings (5s)
            SELECT feeder FROM outliers_1h AS o JOIN homes $AT o.window_end USING (home) | {ceiling: 7s} | lateness of table homes (7s)
            """)
    void refusalsSayWhy(String sql, String contract, String reason) {
        assertThatThrownBy(() -> compile(sql, contract))
                .isInstanceOf(SuretyException.class)
                .hasMessageContaining(reason);
    }

    @Test
    void anInputMayBecomeApproximateOnlyIfItsReadersInherit() {
        String weaker = Examples.text("voltline.yaml").replace("quality: exact", "quality: {rank_error: 0.0001}");
        Manifest strict =
                GRID.with(new Manifest(List.of(), List.of(compile("SELECT home FROM outliers_1h", "{ceiling: 9s}"))));
        assertThatThrownBy(() -> ManifestCompiler.compile(weaker, strict))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT));

        Manifest lenient = GRID.with(new Manifest(
                List.of(),
                List.of(compile("SELECT home FROM outliers_1h", "{ceiling: 9s, fallback: {inherit: true}}"))));
        assertThat(ManifestCompiler.compile(weaker, lenient).tasks()).hasSize(4);
        assertThat(ManifestCompiler.compile(ManifestCompiler.render(lenient), Examples.NOTHING))
                .isEqualTo(lenient);
    }

    private static TaskDefinition compile(String sql, String contract) {
        String query = sql.replace("$R", READINGS).replace("$AT", "FOR SYSTEM_TIME AS OF");
        return ManifestCompiler.compile("tasks: {t: {sql: \"" + query + "\", contract: " + contract + "}}", GRID)
                .tasks()
                .getFirst();
    }

    private static String describe(Vertex vertex) {
        return vertex.spec().getClass().getSimpleName()
                + vertex.inputs().stream().map(edge -> " " + edge.routing()).collect(Collectors.joining())
                + vertex.output().columns().stream().map(Column::name).collect(Collectors.joining(" ", " (", ")"));
    }

    @ParameterizedTest
    @CsvSource({"MEDIAN(load)", "COUNT(DISTINCT load)"})
    void valuesOfGroupsWithoutTheFirstKeyAreShuffled(String aggregate) {
        TaskDefinition task =
                compile("SELECT plug, " + aggregate + " AS v FROM $R GROUP BY window_end, plug", "{ceiling: 9s}");
        assertThat(task.upstream().vertices())
                .map(GraphPlanningTest::describe)
                .containsExactly("Rekey LOCAL (ts plug load)");
        assertThat(task.plan().gathersAcrossPartitions()).isFalse();
    }
}
