package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OpenDifferencesTest extends Fixture {
    private static final String CASES = """
            ceil(-0.5::float8) | -0
            0.1::real = 0.1 | f
            sum(0.1::real) | 0.1
            1e-1 + 2e-1 = 3e-1 | t
            concat('a'::char(3), 'b') | a  b
            '{"a": 1.50}'::json ->> 'a' | 1.50
            regexp_replace('abc', 'a|ab', 'x') | xc
            substring('hello' from '2') | null
            v / 2 from (select 3 as v) a join (select 3::float8 as v) b using (v) | 1.5
            *, round(v), round(v::numeric, 1) from (select 0.5::float8 as v) a group by 1, 2, 3 | 0.5|0|0.5
            array_to_string(array[1e15::numeric(20) / 1.0], '') like '1000%' | t
            sign(1 / 2.0) * exp(-700.0) * exp(-700.0) < 1 | t
            array[1] || null::int[] | {1}
            (array[array[1, 2], array[3, 4]])[1] | null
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
    @ExpectedToFail(value = "DuckDB's whole division takes no interval", withExceptions = SQLException.class)
    void anIntervalCanBeDivided() throws SQLException {
        assertThat(ask("select interval '1 hour' / 2")).containsExactly("00:30:00");
    }

    @Test
    @ExpectedToFail(value = "DuckDB has no such cast", withExceptions = SQLException.class)
    void aTimeWithAZoneCanBeCastToATimeOfDay() throws SQLException {
        assertThat(ask("select bool_and(window_end::time = window_end::timestamp::time) from loads"))
                .containsExactly("t");
    }

    @Test
    @ExpectedToFail(value = "DuckDB reads a zone only after seconds", withExceptions = SQLException.class)
    void aConstantWithAZoneNeedsNoSeconds() throws SQLException {
        assertThat(ask("select '2027-01-01T22:15Z'::timestamptz")).containsExactly("2027-01-01 22:15:00+00");
    }

    @Test
    @ExpectedToFail(value = "only what is known to be a float is checked", withExceptions = AssertionError.class)
    void otherNumbersOutOfRangeAreAnError() {
        assertAll(
                () -> refused("select max(exp(home * 1000)) from loads", "22000"),
                () -> refused("select max(power(-load, 0.5)) from loads", "22000"));
    }

    @Test
    @ExpectedToFail(value = "DuckDB's double is Infinity", withExceptions = AssertionError.class)
    void aNumericMayPassTheRangeOfAFloat() throws SQLException {
        assertThat(ask("select exp(1000.0) < exp(1001.0)")).containsExactly("t");
    }

    @Test
    @ExpectedToFail(value = "DuckDB gives Infinity", withExceptions = AssertionError.class)
    void anOverflowOfASumOfFloatsIsAnError() {
        refused("select sum(1e308::float8) from loads", "22000");
    }
}
