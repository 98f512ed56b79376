package io.surety.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.manifest.Manifest;
import io.surety.query.plan.ResultKey;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultKeyTest {
    private static final String FROM = " FROM TUMBLE(TABLE r, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end";

    @Test
    void aKeyIsFoundByWhatItIsAndNotByItsName() {
        assertThat(columnsOfKey("SELECT SUM(load) AS home, plug, home AS id" + FROM + ", home, plug"))
                .containsExactly(2, 1);
        assertThat(columnsOfKey("SELECT SUM(load) AS s, plug" + FROM + ", plug ORDER BY s LIMIT 3"))
                .containsExactly(1);
        assertThat(columnsOfKey("SELECT plug, home + 1 AS home, COUNT(*) AS n" + FROM + ", home, plug"))
                .containsExactly(null, 0);
        assertThat(columnsOfKey("SELECT COUNT(*) AS n" + FROM)).isEmpty();
    }

    private static List<Integer> columnsOfKey(String sql) {
        Manifest manifest = ManifestCompiler.compile("""
                streams:
                  r:
                    columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: BIGINT}
                    time: ts
                    key: [home, plug]
                    lateness: 1s
                tasks:
                  t:
                    sql: "%s"
                    contract: {quality: exact, ceiling: 6s}
                """.formatted(sql), new Manifest(List.of(), List.of()));
        return ResultKey.of(manifest.tasks().getFirst().plan()).stream()
                .map(ResultKey.Part::column)
                .toList();
    }
}
