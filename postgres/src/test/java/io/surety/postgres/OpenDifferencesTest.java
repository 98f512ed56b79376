package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OpenDifferencesTest extends Fixture {
    private static final String CASES = """
            (1, null) in ((1, null), (2, 3)) | null
            array[1, 2]::text | {1,2}
            array[interval '2 months'] | {"2 mons"}
            to_json(to_timestamp(0)) | "1970-01-01T01:00:00+01:00"
            timestamp '2023-01-01 10:00:00.678'::timestamp(1) | 2023-01-01 10:00:00.7
            concat_ws(',', false) | f
            ceil(-0.5::float8) | -0
            -2 >> -2 | -1
            regexp_replace('a', 'a', '\\b') | \\b
            1::real / 3 | 0.3333333333333333
            make_timestamptz(-2, 1, 11, 3, 0, 0) | 0002-01-11 03:00:00+00:53:28 BC
            * from generate_series(date '2023-01-01', date '2023-01-01', interval '1 day') | 2023-01-01 00:00:00+01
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
    @ExpectedToFail(value = "DuckDB gives Infinity", withExceptions = AssertionError.class)
    void aFloatsOverflowIsAnError() {
        refused("select 1e308::float8 * 10", "22000");
    }
}
