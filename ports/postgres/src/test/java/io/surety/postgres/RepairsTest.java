package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepairsTest extends Fixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "share * 1e308 * 10",
                "1e308::float8 + 1e308",
                "-1e308::float8 - 1e308",
                "1e308 / share",
                "share * 1e-308 * 1e-308",
                "exp(share * 2000)",
                "power(share, -2000)",
                "exp(home * 1000)",
                "power(-load, 0.5)",
                "(-share) ^ 0.5"
            })
    void aFloatOutOfRangeIsAnError(String term) {
        refused("select count(" + term + ") from loads", "22000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum(1e308::float8)", "avg(share * 1e308)", "sum(share * 1e308) over ()"})
    void anOverflowOfASumOfFloatsIsAnError(String term) {
        refused("select " + term + " from loads", "22000");
    }

    @Test
    void aFloatsErrorShowsNothingOfJava() {
        assertThatThrownBy(() -> ask("select exp(-share * 2000) from loads"))
                .hasMessageEndingWith("ERROR: underflow below 1e-308: bound an exponent with greatest()");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            coalesce(fine, coarse) from sums | 2.049
            case when fine > 0 then fine else coarse end from sums | 2.049
            greatest(coarse, 2.25) from sums | 2.25
            sum(x) from (select coarse as x from sums union all select fine from sums) u | 4.049
            count(*) from sums where coarse in (select fine from sums) | 0
            lag(coarse, 1, 2.25) over () from sums | 2.25
            (array[coarse, fine])[2] from sums | 2.049
            least(home * 1.0 * home, load) from one group by least(home * 1.0 * home, load) | 2.049
            coalesce(load, sum(load::numeric(9,1)) over ()) from one | 2.049
            fine::numeric(38,1) from sums | 2.0
            """)
    void decimalsThatMeetKeepTheirPlaces(String query, BigDecimal answer) throws SQLException {
        assertThat(new BigDecimal(ask("""
                with one as (select * from loads where load = 2.049),
                sums as (select sum(load) as fine, sum(load::numeric(9,1)) as coarse from one)
                select\s""" + query).getFirst())).isEqualByComparingTo(answer);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            count(distinct date_trunc('hour', t)) | 30
            count(*) filter (where date_trunc('minute', t) <> t) | 0
            count(distinct date_trunc('day', t)) | 2
            extract(epoch from max(t) - min(t)) | 107100
            max(t) - timestamptz '2023-10-28 12:00:00Z' | 1 day 05:45:00
            """)
    void timeGoesOnEvenlyWhenTheClocksChange(String term, String answer) throws SQLException {
        ask("set time zone 'Europe/Berlin'");
        assertThat(
                        ask(
                                "select " + term
                                        + " from (select to_timestamp(1698494400 + 900 * i) as t from generate_series(0, 119) i) times"))
                .containsExactly(answer);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            date_trunc('hour', t) | 1
            date_trunc('hour', t) as h | h
            date_trunc('hour', t)::timestamptz as h | 1
            date_trunc('hour', times.t) | date_trunc('hour', t)
            """)
    void hoursStayApartHoweverTheyAreGroupedBy(String term, String group) throws SQLException {
        ask("set time zone 'Europe/Berlin'");
        assertThat(ask("select " + term
                        + " from (select to_timestamp(1698494400 + 900 * i) as t from generate_series(0, 119) i) times group by "
                        + group))
                .hasSize(30);
    }
}
