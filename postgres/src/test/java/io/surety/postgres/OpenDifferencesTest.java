package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OpenDifferencesTest extends Fixture {
    private static final String CASES = """
            round(2.5::float8) | 2
            avg(x)::int from (values (2), (3)) t(x) | 3
            ceil(-0.5::float8) | -0
            1 <> all(null::int[]) | null
            (1, null) = (1, null) | null
            array[3, null] @> array[3, null] | f
            extract(milliseconds from time '00:00:01.000001') | 1000.001
            interval '2 months'::text | 2 mons
            array[1, 2]::text | {1,2}
            array_agg(array[1, 2]) | {{1,2}}
            string_to_array('ab', null) | {a,b}
            count(*) from (select regexp_split_to_table('ab', null::text)) t | 0
            date_trunc('century'::text, timestamp '2023-10-29') | 2001-01-01 00:00:00
            make_timestamptz(-2, 1, 11, 3, 0, 0) | 0002-01-11 03:00:00+00:53:28 BC
            timestamptz '2023-10-29 01:30:00Z' - interval '-1 day 2 hours' | 2023-10-30 00:30:00+01
            """;

    @Test
    @ExpectedToFail(value = "DuckDB answers these otherwise, with no error", withExceptions = AssertionError.class)
    void givesPostgreSqlsAnswers() throws SQLException {
        ask("set time zone 'Europe/Berlin'");
        assertAll(CASES.lines()
                .map(line -> line.split(" \\| ", -1))
                .map(parts -> () -> assertThat(ask("select " + parts[0])).containsExactly(parts[1])));
    }
}
