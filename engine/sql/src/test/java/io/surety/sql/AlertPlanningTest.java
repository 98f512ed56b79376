package io.surety.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.Column;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.ResultKey;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlertPlanningTest {
    private static final String WATTS =
            "SELECT feeder, AVG(a) AS watts FROM TUMBLE(TABLE meters, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY window_end, feeder";
    private static final String MANIFEST = """
            streams:
              meters: {columns: {ts: TIMESTAMP, feeder: VARCHAR, a: BIGINT}, time: ts, key: [feeder], lateness: 1s}
            tasks:
              rough: {sql: "%s", contract: {ceiling: 5s, fallback: {min_coverage: 0.5}}}
              t: {sql: "%s", contract: {ceiling: 5s%s}, alert: %s}
            """;

    @Test
    void itsRowsKeepTheQuerysKeyAndGainSince() {
        TaskDefinition task = compile(WATTS, "", "{when: watts > 1 AND feeder <> 'x' -- spare, for: 0}");

        assertThat(task.plan().columns()).map(Column::name).containsExactly("feeder", "watts", "since");
        assertThat(ResultKey.of(task.plan())).containsExactly(new ResultKey.Part("feeder", 0));
        assertThat(task.plan().rowsCanBeShared()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            null                                         | alert: is missing; it must be a mapping
            {for: 10s}                                   | alert.when: is missing
            {when: watts > 1, until: x}                  | alert.until: unknown field
            {when: a > 1}                                | which are feeder, watts, with no aggregate or subquery: Column 'a' not found
            {when: watts}                                | not true or false for each row
            {when: watts >}                              | syntax error
            {when: MAX(watts) > 1}                       | alert.when: must be a condition
            {when: watts > (SELECT 1 FROM the_query)}    | alert.when: must be a condition
            {when: 'TRUE) AS b, (TRUE'}                  | not true or false for each row
            {when: watts > 1, clear: feeder}             | alert.clear: must be a condition
            {when: watts > 1, for: 15s}                  | alert.for: must be a whole number of the query's slides of 10s, such as 10s or 20s
            {when: watts > 1, clear_for: 500ms}          | alert.clear_for: must be a whole number
            {when: watts > 1, forget: 0s}                | alert.forget: must be from 1s to 366d
            """)
    void aBadAlertIsRefusedAtItsField(String alert, String reason) {
        refused(WATTS, "", alert, reason);
    }

    @Test
    void soIsOneThatCouldNotBeKept() {
        String alert = "{when: watts > 1}";
        refused(WATTS, ", quality: {rank_error: 0.1}", alert, "quality: must be exact for an alert");
        refused(WATTS, ", fallback: {inherit: true}", alert, "fallback: cannot be given for an alert");
        refused("SELECT feeder, watts FROM rough", "", alert, "reads the results of rough, which may be approximate");
        refused(WATTS.replace("feeder,", "feeder AS since,"), "", alert, "give that another name");
        refused(
                WATTS.replace("'10' SECOND", "'1' MONTH, 'UTC'"),
                "",
                "{when: watts > 1, for: 30d}",
                "must be 0s over months");
    }

    private static void refused(String sql, String contract, String alert, String reason) {
        assertThatThrownBy(() -> compile(sql, contract, alert))
                .isInstanceOf(SuretyException.class)
                .hasMessageContaining(reason);
    }

    private static TaskDefinition compile(String sql, String contract, String alert) {
        return ManifestCompiler.compile(
                        MANIFEST.formatted(WATTS, sql, contract, alert), new Manifest(List.of(), List.of()))
                .tasks()
                .getLast();
    }
}
