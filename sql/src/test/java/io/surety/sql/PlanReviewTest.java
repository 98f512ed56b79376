package io.surety.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import java.util.List;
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
        Manifest without =
                ManifestCompiler.compile(MANIFEST.formatted(QUERY.formatted("")), new Manifest(List.of(), List.of()));
        TaskDefinition task = without.tasks().getFirst();
        TaskDefinition stored = new TaskDefinition(
                task.name(),
                QUERY.formatted(", " + unread + " AS made"),
                task.contract(),
                task.retainMs(),
                task.stream(),
                task.plan(),
                task.upstream());

        assertThat(new PlanReview().faultOf(stored, new Manifest(without.streams(), List.of(stored))))
                .isEqualTo(wrong ? "it lacks the rows that an unread INTEGRAL keeps" : null);
    }
}
