package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where DuckDB would answer otherwise, a query gets PostgreSQL's answer, or an error that says what to write. It needs no PostgreSQL. */
class OpenDifferencesTest extends Fixture {
    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            ceil(-0.5::float8), ceil(-1 / 2.0) @ -0|0
            1e-1 + 2e-1 = 3e-1 @ t
            timestamptz '2026-10-24 02:30:00' + interval '1 day' @ 2026-10-25 02:30:00+01
            count(*) from loads where home in (select home from (select home::int from loads where load > 9) t) @ 90
            "MWh", kwh from (select 1 as "mWh", 2 as "MWh", 3 as "kWh", 4 as kwh) t @ 2|4
            count(*) from loads where load > '9.09851' @ 1
            sum(x), sum(x::real), sum(x + 0), avg(x) from (values (ceil(-0.5::float8))) t(x) @ -0|-0|0|0
            sum(share), sum(distinct share), sum(share order by home), sum(sum(share)) over () from loads @ 405|0.5|405|405
            sum('infinity'::float8), sum(share) filter (where odd) from loads @ Infinity|225
            array_agg(distinct share * home order by share * home) from loads where home = 1 @ {0.5}
            x + 0 from (values (ceil(-0.5::float8))) t(x) order by 1 @ 0
            x from (values (ceil(-0.5::float8), 1)) t(x, k) group by x, k order by k @ -0
            x from (values (0::float8)) t(x) order by -x @ 0
            round(sqrt(2.0), 3), sqrt(4), sqrt(4.0::float8), sqrt(2.0) > 1, sqrt(8.0 / 2), sqrt(4.0)::float8 @ 1.414|2|2|t|2|2
            """)
    void givesPostgreSqlsAnswers(String terms, String row) throws SQLException {
        results.hasLostResults = false;
        ask("set time zone 'Europe/Berlin'");
        assertThat(ask("select " + terms)).containsExactly(row);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            '{"a": 1.50}'::json ->> 'a' @ 0A000 @ json_extract_string()
            regexp_replace('abc', 'a|ab+', 'x') @ 0A000 @ regexp_extract()
            v from (select 'a'::char(2) as v) a, (select 1) b where v like 'a_' @ 0A000 @ rpad(
            name::char(8) from loads group by name::char(8) having name::char(8) = 'it''s 1' @ 0A000 @ rpad(
            concat_ws(',', cast(name as character(8)), 1) from loads @ 0A000 @ rpad(
            char(2) 'a' @ 0A000 @ rpad(
            round(share::real) from loads @ 0A000 @ float8
            9 union select '10' @ 0A000 @ cast one
            exp(1000.0) < exp(1001.0) @ 22000 @ least()
            exp(-1000.0) > 0 @ 22000 @ greatest()
            0.1 ^ 2 = 0.01 @ 0A000 @ round()
            sqrt(2.0) @ 0A000 @ round()
            1 + max(power(load, 2)) from loads @ 0A000 @ round()
            s from (select stddev(home) as s from loads) t @ 0A000 @ float8
            count(*) from loads where ln(load)::text like '%7' @ 0A000 @ round()
            x from (values (ceil(-0.5::float8)), (1::float8)) t(x) order by x @ 22000 @ add 0
            round(share - 0.6), count(*) from loads group by 1 order by 1 @ 22000 @ add 0
            x, rank() over (partition by x) from (select share * -0.0::float8 * -1 * -1 from loads) t(x) @ 22000 @ add 0
            min(x) from (values ('{2.5,-0}'::float8[])) t(x) @ 22000 @ add 0
            array_agg(x order by x) from (values ('-0'::float8)) t(x) @ 22000 @ add 0
            0.1::real in (0.1) @ 0A000 @ float8
            nullif(0.1::real, 0.1) @ 0A000 @ float8
            'ab'::"char" @ 0A000 @ rpad(
            time '12:30:00 AM' @ 22000 @ 16:30:00
            ('04:00:0' || home || ' PM')::time from loads @ 22000 @ 16:30:00
            """)
    void namesASubstitute(String terms, String state, String substitute) {
        refused("select " + terms, state);
        assertThatThrownBy(() -> ask("select " + terms)).hasMessageContaining(substitute);
    }

    @Test
    void namesParametersAndCastsToVarchar() throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(
                "select ?, (?), ?::int, coalesce(?, 1), 'a'::varchar, cast(1 as character varying(3)), varchar 'b', 'c'::text")) {
            for (int parameter = 1; parameter <= 4; parameter++) {
                statement.setLong(parameter, 7);
            }
            ResultSetMetaData columns = statement.executeQuery().getMetaData();
            List<String> names = new ArrayList<>();
            for (int column = 1; column <= columns.getColumnCount(); column++) {
                names.add(columns.getColumnLabel(column));
            }
            assertThat(names)
                    .containsExactly(
                            "?column?", "?column?", "int4", "coalesce", "varchar", "varchar", "varchar", "text");
        }
    }
}
