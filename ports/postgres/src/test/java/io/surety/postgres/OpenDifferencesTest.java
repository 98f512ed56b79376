package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OpenDifferencesTest extends Fixture {
    private static final String CASES = """
            ceil(-0.5::float8) | -0
            '{"a": 1.50}'::json ->> 'a' | 1.50
            1e-1 + 2e-1 = 3e-1 | t
            regexp_replace('abc', 'a|ab+', 'x') | xc
            v from (select 'a'::char(2) as v) a, (select 1) b where v like 'a_' | a\s
            """;

    @Test
    @ExpectedToFail(value = "DuckDB answers these otherwise, with no error", withExceptions = AssertionError.class)
    void givesPostgreSqlsAnswers() throws SQLException {
        ask("set time zone 'Europe/Berlin'");
        assertAll(CASES.lines()
                .map(line -> line.split(" \\| ", -1))
                .map(parts -> () -> assertThat(ask("select " + parts[0])).containsExactly(parts[1])));
    }

    @Test
    @ExpectedToFail(value = "DuckDB's double is Infinity", withExceptions = AssertionError.class)
    void aNumericMayPassTheRangeOfAFloat() throws SQLException {
        assertThat(ask("select exp(1000.0) < exp(1001.0)")).containsExactly("t");
    }
}
