package io.surety.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanReviewTest {
    private static final String MANIFEST = """
            streams:
              s: {columns: {ts: TIMESTAMP, home: BIGINT, a: BIGINT, b: BIGINT, c: BIGINT NULL}, time: ts, key: [home], lateness: 1s}
            tasks:
              t: {sql: "%s", contract: {ceiling: 6s}}
            """;
    private static final String QUERY =
            "WITH e AS (SELECT window_end, home, INTEGRAL(a, INTERVAL '5' MINUTE) AS used %s"
                    + " FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY window_end, home) SELECT home, used FROM e";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            INTEGRAL(b, INTERVAL '5' MINUTE)                      | false
            INTEGRAL(b, INTERVAL '9' MINUTE)                      | true
            INTEGRAL(c, INTERVAL '5' MINUTE)                      | true
            INTEGRAL(b, INTERVAL '5' MINUTE) FILTER (WHERE a > 0) | true
            """)
    void aPlanThatLacksAnUnreadIntegralIsWrongOnlyIfThatKeepsOtherRows(String unread, boolean wrong) {
        assertThat(faultOf(QUERY.formatted(""), QUERY.formatted(", " + unread + " AS made")))
                .isEqualTo(wrong ? "it lacks the rows that an unread INTEGRAL keeps" : null);
    }

    @Test
    void aPlanThatSharesAnInnerTaskAcrossAnotherGlobalIsSound() {
        String query = """
                WITH l AS (SELECT window_end, home, INTEGRAL(a, INTERVAL '5' MINUTE) AS own FROM WINDOW GROUP BY window_end, home), \
                f AS (SELECT window_end, MEDIAN(a) AS m FROM WINDOW GROUP BY window_end), \
                g AS (SELECT window_end, MAX(a) AS top FROM WINDOW GROUP BY window_end), \
                high AS (SELECT window_end, home, own FROM l JOIN f USING (window_end) WHERE own > m), \
                x AS (SELECT window_end, home FROM high JOIN l USING (window_end, home)) \
                SELECT home, own, top FROM x\s""".replace("WINDOW", "TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' MINUTE)");
        String again = " JOIN high USING (window_end, home)";
        String global = " JOIN g USING (window_end)";

        assertThat(faultOf(query + again + global, query + global + again)).isNull();
    }

    /** Of one query's plan, had it been stored for another. */
    private static @Nullable String faultOf(String planned, String sql) {
        Manifest without = ManifestCompiler.compile(MANIFEST.formatted(planned), new Manifest(List.of(), List.of()));
        TaskDefinition task = without.tasks().getFirst();
        TaskDefinition stored = new TaskDefinition(
                task.name(), sql, task.contract(), task.retainMs(), task.stream(), task.plan(), task.upstream());
        return new PlanReview().faultOf(stored, new Manifest(without.streams(), List.of(stored)));
    }
}
