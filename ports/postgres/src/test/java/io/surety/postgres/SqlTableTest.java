package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.postgres.link.SqlTable;
import io.surety.query.manifest.Manifest;
import io.surety.query.plan.QueryPlan;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlTableTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            COUNT(*) AS n, plug, home | '' | [2, 1]
            home AS h, COUNT(*) AS n | '' | [0]
            plug, COUNT(*) AS n | '' | []
            r.home + 1 AS home, plug, COUNT(*) AS n | '' | []
            COUNT(*) AS n, home, plug | ORDER BY n LIMIT 3 | [1, 2]
            """)
    void aColumnPicksKeysOnlyIfItShowsThemUnchanged(String columns, String ending, String key) {
        QueryPlan plan = ManifestCompiler.compile("""
                streams:
                  s: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, x: BIGINT}, time: ts, key: [home, plug], lateness: 1s}
                tasks:
                  t:
                    sql: SELECT %s FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND) AS r GROUP BY window_end, r.home, plug %s
                    contract: {quality: exact, ceiling: 6s}
                """.formatted(columns, ending), new Manifest(List.of(), List.of()))
                .tasks()
                .getFirst()
                .plan();
        assertThat(SqlTable.of("t", plan).key()).hasToString(key);
    }
}
