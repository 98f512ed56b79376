package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueriesTest extends Fixture {
    @Test
    void aRowHasItsTimeItsColumnsAndItsLabel() throws SQLException {
        assertThat(ask("select * from loads where home < 2 order by window_end desc, share desc limit 3"))
                .containsExactly(
                        "2027-01-15 08:01:39+00|0|it's 0|0.099|null|f|2027-01-15 08:01:38.25+00|exact|0|1|[1,2]|[{\"cause\":\"stop\"}]",
                        "2027-01-15 08:01:39+00|1|it's 1|1.099|0.5|t|2027-01-15 08:01:38.25+00|exact|0|1|[1,2]|[{\"cause\":\"stop\"}]",
                        "2027-01-15 08:01:38+00|0|it's 0|0.098|null|f|2027-01-15 08:01:37.25+00|exact|0|1|null|null");
    }

    /** Each answer is checked against that of a query whose filter the planner cannot see through. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            true | 10-99
            window_end between '2027-01-15T08:00:20.5Z' and '2027-01-15T08:00:30.5Z' | 21-30
            window_end > '2027-01-15 08:00:20' and window_end < '2027-01-15 09:00:30+01' | 21-29
            window_end >= timestamptz '2027-01-15 08:02:00Z' - interval '30 seconds' | 90-99
            '2027-01-15 08:00:12Z' >= window_end | 10-12
            window_end > '2027-01-15 08:01:39Z' | ``
            extract(epoch from window_end) >= 1800000095 | 95-99
            window_end in ('2027-01-15 08:00:20Z', '2027-01-15 08:00:50Z') | 20-20 50-50
            window_end = (select max(window_end) from loads) | 99-99 99-99
            window_end > (select max(window_end) from loads) - interval '5 s' | 99-99 95-99
            window_end >= to_timestamp(1800000050500 / 1000) | 50-99
            window_end::date = '2027-01-15' and window_end >= '2027-01-15 08:01:00Z' | 60-99
            extract(epoch from window_end)::bigint % 10 = 0 and extract(hour from window_end) = 8 and window_end::timestamp::time > '07:00' | 10-99
            date_trunc('minute', window_end) >= '2027-01-15 08:01:00Z' | 60-99
            home = (round(5) / 2 * 2)::bigint | 10-99/5
            7 / 2 = 3 | 10-99
            home = (7 / 2)::bigint | 10-99/3
            home = 3 | 10-99/3
            home = 3 and extract(epoch from window_end) between 1800000020 and 1800000030.5 | 20-30/3
            home = 3 and name = 'it''s 3' | 10-99/3/it's 3
            name = 'it''s 3' | 10-99
            home in (3, 7, 3) | 10-99/3 10-99/7
            home = any(array[3, 7]) | 10-99/3 10-99/7
            home in (1, 3, 5, 7, 9, 11, 13) | 10-99
            home = 3 or odd | 10-99
            home <> 3 | 10-99
            not window_end between '2027-01-15 08:00:20Z' and '2027-01-15 08:01:30Z' | 10-99
            home = 3 and window_end < '2027-01-15 08:00:20Z' or home = 5 and window_end > '2027-01-15 08:01:30Z' | 10-19/3 91-99/5
            """)
    void readsOnlyTheSlidesAndKeysAskedFor(String filter, String reads) throws SQLException {
        List<String> answer = askRetained("select count(*), sum(load) from loads where " + filter);
        assertThat(String.join(" ", results.reads)).isEqualTo(reads);
        assertThat(askRetained("select count(*) filter (where %1$s), sum(load) filter (where %1$s) from loads"
                        .formatted(filter)))
                .isEqualTo(answer);
        assertThat(results.reads.getLast()).isEqualTo("10-99");
    }

    @Test
    void aTaskCanBeJoinedWithItself() throws SQLException {
        assertThat(ask("""
                select count(*), sum(b.load - a.load) from loads a join loads b using (home)
                where a.window_end = '2027-01-15 08:00:20Z' and b.window_end = '2027-01-15 08:00:50Z'""")).containsExactly("10|0.300");
        assertThat(results.reads).containsOnly("20-20", "50-50");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            select window_end, lag(load) over (partition by home order by window_end) as x from loads | 400
            select window_end, load as x from loads order by window_end limit 600 | 100
            select window_end, lag(sum(load)) over (order by min(seen)) as x from loads group by 1 | 40
            select b.window_end, lag(a.load) over (order by a.seen) as x from loads a join loads b using (seen, home) | 400
            select window_end as e, lag(load) over (order by seen) as x from (table loads union all table loads) u | 800
            """)
    void aFilterOnWhatNeedsEveryRowReadsThemAllButMustBeRetained(String inner, String count) throws SQLException {
        String from = "select count(x) from (" + inner + ") t(e, x) where e >= ";
        assertThat(askRetained(from + "'2027-01-15 08:01:00Z'")).containsExactly(count);
        refused(from + "'2020-01-01'", "72000");
    }

    @Test
    void eachUseOfACommonTableMustBeRetained() throws SQLException {
        String query = "with t as (select window_end as e, sum(load) from loads group by 1)"
                + " select (select count(*) from t), count(*) from t where e >= ";
        assertThat(askRetained(query + "'2027-01-15 08:01:00Z'")).containsExactly("90|40");
        refused(query + "'2020-01-01'", "72000");
    }

    @Test
    void theNewestTimeCanBeJoinedWith() throws SQLException {
        assertThat(askRetained("with n as (select max(window_end) as t from loads)"
                        + " select count(*) from loads join n on window_end > t - interval '5 s'"))
                .containsExactly("50");
    }

    @Test
    void aCommonTableHidesATask() throws SQLException {
        assertThat(ask("with loads(window_end) as (values (5)) select (select max(window_end) from loads)"))
                .containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ">= '2027-01-15 08:00:09Z'",
                "< '2027-01-15 08:00:10Z'",
                "= '2020-01-01'",
                "is not distinct from '2020-01-01'",
                "::date = '2020-01-01'",
                "at time zone 'Europe/Berlin' < '2020-01-01'",
                "> (select timestamptz '2020-01-01')",
                "in (select to_timestamp(i) from generate_series(1, 9) i)",
                "> '2020-01-01' union all select 1 from loads"
            })
    void aRangeThatIsGoneIsAnError(String range) {
        refused("select 1 from loads where window_end " + range, "72000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            7 / 2, 7.0 / 2, 7/-2, -7 % 2 @ 3|3.5|-3|-1
            sum(9 / home) from loads where home <> 0 and 9 / home > 1 @ 1620
            sum(home)::numeric / count(*), sum(home)::bigint / count(*) from loads @ 4.5|4
            extract(second from max(seen)), date_part('Minute', max(seen)) / 2 from loads @ 38.250000|0.5
            percentile_cont(0.5) within group (order by abs(load) desc) from loads @ 4.5545
            numeric '1.23456' = 1.23456, float '16777217' @ t|16777217
            'a_b' like lower('A\\_B'), 'a_b' not ilike 'A\\_' || 'B', ~5 @ t|f|-6
            0.123456::numeric = 0.123456, cast(16777217 as float) @ t|16777217
            'abc' ~ 'b', 'abc' !~ '^b', 'abc' ~* 'B', 'abc' ~~ 'b' @ t|t|t|f
            /* a /* nested ' */ one */ 'a;''b', $x$it's$x$, E'a\\'b' -- ; @ a;'b|it's|a'b
            array['a b', null, 'c'], interval '14 months 90 min' @ {"a b",NULL,c}|1 year 2 mons 01:30:00
            date_bin('15 min', timestamptz '2027-01-15 08:20:00Z', '2000-01-01') @ 2027-01-15 08:15:00+00
            'a_b' like 'a\\_b', 'axb' like 'a\\_b', 3 = any('{1,3}'), '{1,2}'::int[] @ t|f|t|{1,2}
            sum(i) from generate_series(1, 3) i @ 6
            count(*) from loads where load > '2.0505' @ 679
            """)
    void meansWhatPostgreSqlMeans(String terms, String row) throws SQLException {
        assertThat(ask("select " + terms)).containsExactly(row);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            min(load / home) from loads @ 22000
            sum(mod(1, home)) from loads @ 22000
            sum(home) / count(*) from loads @ 0A000
            count(*) from loads where home in ('1', '2.6') @ 22000
            max(window_end) at time zone 'BST' from loads @ 22023
            """)
    void failsWhereDuckDbWouldGiveAnotherAnswer(String terms, String state) {
        refused("select " + terms, state);
    }

    @Test
    void answersGrafana() throws SQLException {
        assertThat(ask("SELECT current_setting('server_version_num')::int/100 as version"))
                .containsExactly("1400");
        assertThat(ask("SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'"))
                .isEmpty();
        assertThat(ask("""
                SELECT floor(extract(epoch from window_end)/60)*60 AS "time", max(load) FROM loads
                WHERE window_end BETWEEN '2027-01-15T08:00:30.123Z' AND '2027-01-15T08:05:00Z' AND home IN ('2') GROUP BY 1 ORDER BY 1""")).containsExactly("1800000000|2.059", "1800000060|2.099");
        assertThat(results.reads).containsExactly("31-99/2");
        assertThat(ask("""
                select quote_ident(table_name) as "table" from information_schema.tables
                where quote_ident(table_schema) not in ('information_schema', 'pg_catalog') and quote_ident(table_schema) IN (
                  SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
                  FROM generate_series(
                      array_lower(string_to_array(current_setting('search_path'),','),1),
                      array_upper(string_to_array(current_setting('search_path'),','),1)
                    ) as i,
                    string_to_array(current_setting('search_path'),',') s
                ) order by 1""")).containsExactly("loads", "stuck");
    }

    @Test
    void reachesNothingButResults(@TempDir Path dir) throws Exception {
        Path file = Files.writeString(dir.resolve("a.csv"), "a\n1\n");
        refused("select * from '" + file + "'", "42501");
        refused("select (select count(*) from read_text('" + file + "'))", "42501");
        refused("select * from (summarize '" + file + "')", "42501");
        refused("select * from query('select 1')", "42501");
        refused("select * from enable_logging()", "42501");
        refused("select getenv('PATH')", "42000");
        refused("copy loads to '" + dir.resolve("b.csv") + "'", "0A000");
        refused("attach '" + dir.resolve("c.db") + "'", "0A000");
        refused("load json", "0A000");
        refused("set enable_external_access = true", "42704");
        refused("drop view loads", "25006");
        refused("with a as (select 1) insert into loads select * from a", "25006");
        refused("select 1) union all (select 2", "42601");
        assertThat(dir.toFile().list()).containsExactly("a.csv");
    }

    @Test
    void aQueryThatIsTooLargeFailsAlone() throws SQLException {
        refused("select count(distinct repeat('x', 1000) || i) from generate_series(1, 100000000) i", "53200");
        refused("select * from generate_series(1, 100000000)", "54000");
        refused(
                IntStream.range(1, 40)
                        .mapToObj("(select home from retained.loads limit %d)"::formatted)
                        .collect(Collectors.joining(" union all ")),
                "54000");
        refused("select time '24:00'", "22000");
        assertThat(ask("select count(*) from loads")).containsExactly("900");
    }
}
