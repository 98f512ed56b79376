package io.surety.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.surety.sql.bind.Refusal;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most of Calcite's dependencies are left out. Whatever SQL it knows must still be bound or refused without them. */
class UnsupportedSqlTest {
    private static final String HOMES = "(SELECT window_end, home, MAX(load) AS m"
            + " FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, home)";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "org.locationtech.jts.geom.Geometry",
                "org.apache.hc.client5.http.classic.HttpClient",
                "com.fasterxml.jackson.databind.ObjectMapper",
                "org.codehaus.janino.Parser"
            })
    void theyAreLeftOutHereToo(String name) {
        assertThatThrownBy(() -> Class.forName(name)).isInstanceOf(ClassNotFoundException.class);
    }

    @Test
    void everyFunctionAndOperator() {
        List<String> arguments = List.of("", "m", "'a'", "m, m", "'a', 'b'", "'a', 1, 2", "window_end, ARRAY[1]");
        for (SqlOperator operator : SqlStdOperatorTable.instance().getOperatorList()) {
            Stream<String> uses = operator instanceof SqlFunction
                    ? arguments.stream().map(argument -> "$(" + argument + ")")
                    : Stream.of("m $ m", "'a' $ 'a'", "'a' $", "$ m");
            uses.forEach(use -> assertBoundOrRefused("SELECT " + use.replace("$", operator.getName()) + " FROM $H"));
        }
    }

    @Test
    void everyType() {
        for (SqlTypeName type : SqlTypeName.values()) {
            for (String use : List.of("CAST(m AS $)", "CAST('1' AS $)", "CAST(NULL AS $)", "$ '1'")) {
                assertBoundOrRefused("SELECT " + use.replace("$", type.getSpaceName()) + " FROM $H");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ST_AREA(ST_POINT(m, m)) FROM $H",
                "SELECT JSON_VALUE('{}', 'lax $.a' RETURNING BIGINT), JSON_OBJECT('a': m) FROM $H",
                "SELECT UUID '123e4567-e89b-12d3-a456-426655440000', X'00', DATE '2027-01-01' FROM $H",
                "SELECT EXTRACT(HOUR FROM window_end), TIMESTAMPADD(WEEK, 1, window_end) FROM $H",
                "SELECT SUM(m) OVER (ORDER BY window_end RANGE INTERVAL '1' HOUR PRECEDING) FROM $H",
                "SELECT SUM(m) OVER (ORDER BY home ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING) FROM $H",
                "SELECT * FROM $H MATCH_RECOGNIZE (ORDER BY window_end PATTERN (a+) DEFINE a AS m > 1)",
                "SELECT * FROM $H PIVOT (SUM(m) FOR home IN (1, 2))",
                "SELECT * FROM $H UNPIVOT (v FOR k IN (m))",
                "SELECT * FROM $H TABLESAMPLE SYSTEM(10) REPEATABLE(1)",
                "SELECT * FROM readings FOR SYSTEM_TIME AS OF TIMESTAMP '2027-01-01 00:00:00'",
                "SELECT * FROM readings EXTEND (x GEOMETRY)",
                "SELECT * FROM UNNEST(ARRAY[1, 2]) WITH ORDINALITY",
                "SELECT * FROM TABLE(SESSION(TABLE readings, DESCRIPTOR(ts), DESCRIPTOR(home), INTERVAL '1' HOUR))",
                "SELECT COUNT(*) FROM $H GROUP BY GROUPING SETS ((window_end), (home))",
                "VALUES (1, 'a'), (2.5, 'b')",
                "CREATE TABLE t (x GEOMETRY)",
                "EXPLAIN PLAN AS JSON FOR SELECT 1"
            })
    void otherClauses(String sql) {
        assertThat(assertBoundOrRefused(sql)).isNotNull();
    }

    private static Throwable assertBoundOrRefused(String sql) {
        Throwable thrown = catchThrowable(() -> ManifestCompiler.plan(sql.replace("$H", HOMES), Examples.VOLTLINE));
        if (thrown != null) {
            assertThat(thrown)
                    .as(sql)
                    .isInstanceOf(Refusal.class)
                    .message()
                    .doesNotContain("java.", "org.", "org/", "com/");
        }
        return thrown;
    }
}
