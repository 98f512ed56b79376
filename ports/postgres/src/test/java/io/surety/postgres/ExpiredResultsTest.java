package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiredResultsTest extends Fixture {
    /** THEN is a time, and AGO how long before the newest result it is. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            from kept k left join loads l using (window_end, home) where k.window_end > THEN | 50
            from kept k full join loads l using (window_end, home) where window_end > THEN | 50
            from loads where (home, window_end) = (1, THEN) | 1
            from loads where (window_end, home) > (THEN, 4) | 55
            from loads where window_end > (select max(window_end) - AGO from loads) | 50
            from loads where window_end + AGO > (select max(l.window_end) from loads l) | 50
            from loads where window_end > (select max(l.window_end) from loads l) - AGO | 50
            from loads where window_end > (select window_end from loads order by 1 desc limit 1) - AGO | 50
            from loads where (THEN + AGO) - window_end < AGO | 50
            from loads where extract(epoch from window_end) * 1000 > extract(epoch from THEN) * 1000 | 50
            from loads where window_end > (select max(window_end) from loads where home = 1) - AGO | 50
            from loads where (select max(window_end) from loads) - window_end < AGO | 50
            from loads where window_end > (select window_end - AGO from loads order by window_end desc limit 1) | 50
            from loads where window_end in ((select max(window_end) from loads), (select max(window_end) from loads) - AGO) | 20
            from loads where window_end >= (select min(window_end) from older where load > 9.099 - SECONDS * 0.001) | 50
            over (order by window_end rows 500 preceding) from loads where THEN + AGO - window_end < AGO order by 1 desc limit 1 | 50
            from older o join loads using (window_end, home) where o.load > 9 and window_end > (select max(window_end) - AGO from older) | 5
            from older o join loads l using (window_end, home) where o.load > 9 and l.window_end::timestamp > THEN::timestamp | 5
            from loads where window_end at time zone 'Europe/Berlin' > THEN at time zone 'Europe/Berlin' | 50
            from loads where date_trunc('second', window_end) > THEN | 50
            from loads where window_end - interval '1 day 1 hour' > THEN - interval '1 day 1 hour' | 50
            from loads where extract(epoch from window_end)::int > extract(epoch from THEN) | 50
            from (select floor(extract(epoch from window_end) / 5) * 5 as t from loads group by 1) a where t > extract(epoch from THEN) | 1
            from (with t as (select * from loads where odd) select 1 from t where window_end > (select max(window_end) from t) - AGO) a | 25
            from retained.loads where window_end > THEN | 50
            from retained.loads where window_end::timestamp > THEN::timestamp | 50
            """)
    void aQueryIsAnsweredOnlyWhileItsRangeIsRetained(String query, String count) throws SQLException {
        results.tables.addAll(List.of(FakeResults.KEPT, FakeResults.OLDER));
        assertThat(ask(reaching(5, query))).as(query).containsExactly(count);
        refused(reaching(95, query), "72000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            from kept join loads using (window_end, home) where window_end in (THEN, THEN + interval '2 s') | 20
            from kept k where window_end = THEN and not exists (select 1 from loads l where l.window_end = k.window_end and l.home = k.home) | 0
            from kept k where window_end = THEN + AGO and exists (select 1 from loads l where l.window_end = k.window_end - AGO) | 10
            from kept k where window_end = THEN and load = (select max(load) from loads l where l.window_end = k.window_end) | 1
            from loads where window_end in (select window_end from kept where window_end = THEN) | 10
            from loads where (window_end, home) in ((THEN, 1), (THEN, 2)) | 2
            from loads where not (window_end < THEN or window_end > THEN) | 10
            from loads where (window_end > THEN) is true | 50
            from (select window_end > THEN as late from loads offset 0) t where late | 50
            filter (where window_end > THEN) from loads | 50
            * 0 + sum(case when window_end > THEN then 1 end) from loads | 50
            from loads, (select max(window_end) as t from loads) n where window_end > t - AGO | 50
            from (select window_end, max(window_end) over () as t from loads) n where window_end > t - AGO | 50
            from loads a join loads b on b.home = a.home and b.window_end = a.window_end - AGO where a.window_end = (select max(window_end) from loads) | 10
            from loads a join loads b on b.home = a.home and b.window_end between a.window_end - AGO and a.window_end where a.window_end = THEN + AGO | 60
            from loads where age(THEN + AGO, window_end) < AGO | 50
            from loads where window_end::text = THEN::text | 10
            from loads where coalesce(window_end, seen) > THEN | 50
            from loads where coalesce(window_end > THEN, false) | 50
            from loads where (window_end > THEN) is not false | 50
            from loads where case when odd then window_end > THEN else window_end = THEN + AGO end | 30
            from loads where window_end > case when odd then THEN else THEN + AGO end | 25
            from loads where window_end > (select max(seen) from loads) - AGO | 60
            from loads where window_end > (select date_trunc('second', max(window_end)) - AGO from loads) | 50
            from loads where window_end::timestamp > (select max(window_end::timestamp) - AGO from loads) | 50
            from loads, (select window_end as t from loads where odd order by 1 desc limit 1) n where window_end > t - AGO | 50
            from loads a where window_end > (select max(window_end) - AGO from loads b where a.home = b.home) | 50
            from (select window_end, max(window_end) over (partition by home) as t from loads) n where window_end > t - AGO | 50
            from (select window_end, first_value(window_end) over (order by window_end desc) as t from loads) n where window_end > t - AGO | 50
            from (with l as (select window_end, sum(load) from loads group by 1) select * from l where window_end > (select max(window_end) from l) - AGO) t | 5
            from kept k join loads l on k.home = l.home and date_trunc('second', k.window_end) = l.window_end where k.window_end > THEN | 50
            from loads a join loads b on a.home = b.home and a.window_end - b.window_end = AGO where a.window_end = THEN + AGO | 10
            from generate_series(THEN, THEN + AGO, interval '1 s') g(t) left join loads on window_end = t | 60
            from loads join (select distinct on (home) home, window_end as t from loads order by home, t desc) n using (home) where window_end > t - AGO | 50
            from (values (THEN), (THEN + AGO)) v(t) join loads on window_end = t | 20
            * 0 + max(s) from (select window_end, count(*) over (order by window_end range AGO preceding) as s from loads) a where window_end = (select max(window_end) from loads) | 60
            over (order by window_end range AGO preceding) from loads order by window_end desc limit 1 | 60
            over (order by window_end desc range between current row and AGO following) from loads order by window_end desc limit 1 | 60
            from loads group by window_end > THEN order by 1 limit 1 | 50
            from loads join (values (1), (2)) v(home) using (home) group by case when window_end > THEN then 1 end order by 1 limit 1 | 10
            from loads group by case when window_end > THEN then 1 else 2 end order by 1 limit 1 | 50
            * 0 + sum(v) from (select case when window_end > THEN then 1 end as v from loads) a | 50
            from loads join (select home, window_end as t, rank() over (order by window_end desc) as r from loads) n using (home) where r = 1 and window_end > t - AGO | 50
            from loads join (select home, window_end as t, row_number() over (partition by home order by window_end desc) as r from loads) n using (home) where r = 1 and t < '2100-01-01' and window_end > t - AGO | 50
            from loads l join (select *, row_number() over (partition by home order by load desc) as "R" from loads) n on "R" <= 2 and l.home = n.home and l.window_end = n.window_end - AGO | 20
            from loads join (select home, window_end, dense_rank() over (order by window_end desc) from loads) n(home, t, r) using (home) where r in (1, 3) and window_end = t - AGO | 20
            from (with n as (select home, window_end as t, row_number() over (partition by home order by window_end desc) as r from loads) select 1 from n a join n b using (home) where a.r = 1 and b.t > a.t - AGO) x | 50
            from loads where window_end > (select min(t) from (select window_end as t, row_number() over (order by window_end desc) as r from loads) n where r < 12) - AGO | 60
            from loads, (select window_end as t, row_number() over (order by window_end desc) as r from loads) n where r = 1 and t - window_end < AGO | 50
            from loads, (select window_end - AGO as t, row_number() over (order by window_end desc) as r from loads) n where r = 1 and window_end > t | 50
            from loads, (select window_end::timestamp as t, row_number() over (order by window_end desc) as r from loads) n where r = 1 and window_end::timestamp > t - AGO | 50
            from loads, (select window_end::timestamp as t from loads order by window_end desc limit 1) n where window_end::timestamp > t - AGO | 50
            from loads, (select window_end as t, row_number() over (order by window_end desc) as r from loads group by 1) n where r between 1 and 2 and window_end = t - AGO | 20
            from (select home, window_end as t, row_number() over (partition by home order by window_end desc) as r from loads) n left join loads l on l.home = n.home and l.window_end = t - AGO where r = 1 | 10
            from (select home, window_end as t, row_number() over (partition by home order by window_end desc) as r from loads) n where r = 1 and exists (select 1 from loads l where l.home = n.home and l.window_end = t - AGO) | 10
            from loads where window_end::text = (select (max(window_end) - AGO)::text from loads) | 10
            from loads where window_end::text > (select max((window_end - AGO)::text) from loads) | 50
            from loads where window_end::text = (select (window_end - AGO)::text from loads order by window_end desc limit 1) | 10
            from loads where window_end::text in (select (max(window_end) - AGO)::text from loads group by home) | 10
            from loads, (select (max(window_end) - AGO)::text as t from loads where odd) n where window_end::text >= t | 60
            from loads where strftime(window_end, '%Y-%m-%d %H:%M') = (select strftime(max(window_end) - AGO, '%Y-%m-%d %H:%M') from loads) | 400
            from loads where left(window_end::text, 16) = (select left((window_end - AGO)::text, 16) from loads order by window_end desc limit 1) | 400
            from loads where window_end = (select (max(window_end) - AGO)::text from loads)::timestamptz | 10
            from loads a where window_end::text = (select (max(window_end) - AGO)::text from loads b where a.home = b.home) | 10
            from loads where window_end > (select window_end from loads where load = 9.099) - AGO | 50
            from loads, (select window_end as t from loads where load = (select max(load) from loads)) n where window_end > t - AGO | 50
            from loads, (select window_end as t from loads where load = 9.099) n where t - window_end < AGO | 50
            from loads, (select window_end - AGO as t from loads where load = 9.099) n where window_end > t | 50
            from loads, (select extract(epoch from window_end) as t from loads where load = 9.099) n where extract(epoch from window_end) > t - SECONDS | 50
            from loads, (select window_end::timestamp as t from loads where load = 9.099) n where window_end::timestamp > t - AGO | 50
            from loads a join loads b on a.home = b.home and b.window_end between a.window_end - AGO and a.window_end where a.load > 9.097 | 12
            from loads a left join loads b on a.home = b.home and b.window_end = a.window_end - AGO where a.load > 9.097 | 2
            from loads a join loads b on a.home = b.home and b.window_end = a.window_end - AGO | 850
            from loads a where load > 9.097 and exists (select 1 from loads b where b.window_end = a.window_end - AGO) | 2
            from loads a, lateral (select 1 from loads b where b.home = a.home and b.window_end = a.window_end - AGO) b where a.load > 9.097 | 2
            from older o join loads using (window_end, home) where o.load > 9.099 - SECONDS * 0.001 | 5
            from older o join loads l using (window_end, home) join kept using (window_end, home) where o.load > 9.099 - SECONDS * 0.001 | 5
            from older where load > 9.099 - SECONDS * 0.001 and window_end in (select window_end from loads) | 5
            from loads group by window_end > (select max(window_end) - AGO from loads where load > share) order by window_end > (select max(window_end) - AGO from loads where load > share) desc limit 1 | 50
            from loads where window_end = any(array(select max(window_end) - AGO from older where odd group by home)) | 10
            from (with recursive r(t) as (select THEN + AGO union all select t - interval '1 s' from r where t > THEN) select 1 from r join loads on window_end = t) x | 60
            from (select window_end, load - lag(load) over (partition by home order by window_end) as d from loads) a where d >= 0 group by window_end > THEN order by 1 limit 1 | 50
            * 0 + sum(e) from (select case when window_end > THEN then 1 end as e from loads where home in (select home from loads where odd)) a | 25
            from (select max(window_end) as t from loads group by load) a group by case when t > THEN then 1 end order by 1 limit 1 | 50
            from (select home from loads group by 1 having max(window_end) < THEN) a | 0
            from (select home from loads group by 1 having min(window_end) > THEN) a | 0
            * 0 + min(s) from (select count(*) over (order by window_end range interval '80 s' preceding) as s from loads where home < 2 order by window_end desc limit SECONDS) a | 162
            * 0 + min(s) from (select window_end as t, count(*) over (order by window_end rows 160 preceding) as s from loads where home < 2 order by t desc limit SECONDS) a | 161
            from (select load from loads where home = 1 order by window_end desc limit SECONDS) a | 5
            from (select avg(d) over (partition by home order by window_end rows 2 preceding) as m from (select *, lag(load, SECONDS) over (partition by home order by window_end) as d from loads) a where window_end > THEN) b where m > 0 | 50
            * 0 + count(p) from (select window_end, lag(load, SECONDS) over (partition by home, window_end::date order by window_end) as p from loads) a where window_end = THEN + AGO | 10
            from (select *, row_number() over (partition by home, window_end::date order by window_end desc) as r from loads) a where r = 1 and window_end > THEN | 10
            over (order by window_end rows 200 preceding) from (select * from loads where home = 1 order by window_end desc limit SECONDS) a order by 1 desc limit 1 | 5
            over (order by window_end range interval '1 day' preceding) from (select * from loads where home = 1 order by window_end desc limit SECONDS) a order by 1 desc limit 1 | 5
            over () from (select 1 from older o join loads using (window_end, home) where o.load > 9 order by window_end desc limit SECONDS) a limit 1 | 5
            from (select distinct on (home) home, window_end from older order by home, abs(load - home - 0.099 + SECONDS * 0.001), window_end desc) o join loads using (window_end, home) | 10
            from (select *, rank() over (partition by home order by abs(load - home - 0.099 + SECONDS * 0.001)) as r from older) o join loads using (window_end, home) where r = 1 | 10
            from loads group by date_bin(AGO + interval '1 s', window_end, THEN) order by max(window_end) desc limit 1 | 60
            from older o left join loads l on l.window_end = o.window_end where o.load > 9.099 - SECONDS * 0.001 | 50
            from loads where window_end in (select window_end from older where load > 9.099 - SECONDS * 0.001) | 50
            from loads where (home, window_end) in (select home, window_end from older where load > 9.099 - SECONDS * 0.001) | 5
            from loads l where exists (select 1 from older o where o.window_end = l.window_end and o.load > 9.099 - SECONDS * 0.001) | 50
            from older o where load > 9.099 - SECONDS * 0.001 and not exists (select 1 from loads l where o.window_end = l.window_end) | 0
            * 0 + sum((select count(*) from loads l where o.window_end = l.window_end)) from older o where load > 9.099 - SECONDS * 0.001 | 50
            from loads join (select window_end from older group by 1 having max(load) > 9.099 - SECONDS * 0.001) o using (window_end) | 50
            from (with o as (select window_end from older where load > 9.099 - SECONDS * 0.001) select 1 from o join loads using (window_end)) x | 50
            * 0 + max(s) from (select window_end, count(*) over (order by window_end rows SECONDS preceding) as s from loads where home = 1) a where window_end = (select max(window_end) from loads) | 6
            * 0 + max(s) from (select window_end, count(*) over (order by window_end groups SECONDS preceding) as s from loads) a where window_end = (select max(window_end) from loads) | 60
            * 0 + count(v) from (select window_end, lag(load, SECONDS) over (partition by home order by window_end) as v from loads) a where window_end = THEN + AGO | 10
            * 0 + count(v) from (select window_end, lead(load, SECONDS) over w as v from loads window w as (partition by home order by window_end desc)) a where window_end = THEN + AGO | 10
            * 0 + max(s) from (select distinct on (home) count(*) over (partition by home order by window_end range AGO preceding) as s from loads order by home, window_end desc) a | 6
            over (partition by home order by window_end rows SECONDS preceding) from loads order by window_end desc limit 1 | 6
            over (order by window_end desc rows between current row and SECONDS following) from loads group by window_end order by 1 desc limit 1 | 6
            over (order by extract(epoch from window_end) range SECONDS preceding) from loads order by window_end desc limit 1 | 60
            over (order by window_end::timestamp range AGO preceding) from loads order by window_end desc limit 1 | 60
            over (partition by date_bin(AGO + interval '1 s', window_end, THEN)) from loads order by window_end desc limit 1 | 60
            from loads group by date_bin(AGO + interval '1 s', window_end, THEN) order by date_bin(AGO + interval '1 s', window_end, THEN) desc limit 1 | 60
            over (partition by window_end > THEN) from loads order by 1 limit 1 | 50
            * 0 + sum((window_end > THEN)::int) from loads | 50
            * 0 + count(nullif(window_end > THEN, false)) from loads | 50
            * 0 + count(window_end > THEN or null) from loads | 50
            * 0 + sum(v) from (select home, (window_end > THEN)::int as v from loads) a join (values (1), (2)) v(home) using (home) | 10
            * 0 + sum(v) from (select (window_end > THEN)::int as v from loads union all select 1) a | 51
            from loads a join loads b using (window_end, home) group by case when window_end > THEN then 1 end order by 1 limit 1 | 50
            from loads a left join loads b using (window_end, home) group by window_end > THEN order by 1 limit 1 | 50
            from loads join (select home, avg(load) from loads group by 1) b using (home) group by window_end > THEN order by 1 limit 1 | 50
            from loads, (select max(window_end) as t from loads) n group by window_end > t - AGO order by 1 limit 1 | 50
            from (select window_end, home, case when load > 9.099 - SECONDS * 0.001 then 1 end as alarm from older) o join loads using (window_end, home) where alarm is not null | 5
            from loads where window_end = (select distinct window_end from loads order by 1 desc limit 1 offset SECONDS) | 10
            from (select window_end from loads union select window_end from loads order by window_end desc limit SECONDS) a | 5
            from (select a.* from loads a join loads b using (window_end, home) where home = 1 order by window_end desc limit SECONDS) c | 5
            from (select window_end, avg(load) from loads group by all order by 1 desc limit SECONDS) a | 5
            * 0 + sum(v) from (select distinct first_value(count(*)) over (order by date_bin(AGO + interval '1 s', window_end, THEN) desc) as v from loads group by date_bin(AGO + interval '1 s', window_end, THEN)) a | 60
            from loads where window_end + interval '1 month' > THEN + interval '1 month' | 50
            from loads where seen > THEN | 50
            from loads where window_end > THEN or home = 77 | 50
            from loads where -extract(epoch from window_end) * -1 > extract(epoch from THEN) | 50
            from loads where window_end > (select coalesce(max(window_end), THEN) from loads where home = 77) | 50
            from loads where window_end >= (select min(window_end) from loads where load > 9.099 - SECONDS * 0.001) | 50
            """)
    void aRangeThatIsNoStartIsAnsweredOnlyAsRetained(String query, String count) throws SQLException {
        results.tables.addAll(List.of(FakeResults.KEPT, FakeResults.OLDER));
        refused(reaching(95, query), "72000");
        assertThat(askRetained(reaching(5, query))).as(query).containsExactly(count);
    }

    private static String reaching(int seconds, String query) {
        return "select count(*) "
                + query.replace("THEN", "to_timestamp(" + (FakeResults.NEWEST - seconds) + ")")
                        .replace("SECONDS", String.valueOf(seconds))
                        .replace("AGO", "interval '" + seconds + " s'");
    }

    @Test
    void theRanksThatAreAddedUpMustBeRetained() {
        refused("""
                select sum(load) from (select load, row_number() over (partition by home order by window_end desc) as r from loads) a
                where r <= 95""", "72000");
    }

    @Test
    void whatEachKeysLatestRowIsMadeOfMustBeRetained() {
        results.tables.add(FakeResults.OLDER);
        assertAll("""
                l.load from older o left join loads l using (window_end, home) where o.load in (1.005, 2.099) order by home, window_end desc
                count(*) from loads group by home, window_end::date order by home, window_end::date desc
                """.lines().map(query -> () -> refused("select distinct on (home) " + query, "72000")));
    }

    @Test
    void theRowAtAnOffsetMustBeRetained() {
        refused("select load from loads where home = 1 order by window_end desc offset 95 limit 1", "72000");
    }

    @Test
    void whatAConditionOnBothSidesOfAJoinPicksMustBeRetained() {
        results.tables.add(FakeResults.OLDER);
        refused(
                "select count(*) from older o join loads l using (window_end, home) where o.load = 1.005 or l.load = 2.099",
                "72000");
    }

    @Test
    void theEarlierPeersOfAFrameMustBeRetained() {
        refused("""
                select total from (select window_end, sum(load) over (order by window_end::date desc) as total from loads) a
                where window_end = to_timestamp(%d)""".formatted(FakeResults.NEWEST), "72000");
    }

    @Test
    void otherWaysToCountBackMustFindTheirRowsRetained() {
        results.tables.add(FakeResults.OLDER);
        assertAll("""
                (array_agg(load order by window_end desc))[95] from loads where home = 1
                arg_max(n, d) from (select window_end::date as d, count(*) as n from loads group by 1) a
                (select count(*) from (from loads b where b.home = a.home and b.window_end < a.window_end order by window_end desc limit 95) c) from loads a where load = 1.099
                distinct on (home) home from older o join loads using (window_end, home) where o.load in (1.005, 2.099) order by home, window_end desc
                * from (with n as (select row_number() over (order by window_end desc) as r from loads where home = 1) from n a join n b on b.r = a.r + 94 where a.r = 1) c
                sum(load) from (select * from loads where home = 1 order by 1 desc limit 95) a
                sum(load) from (select load from loads where home = 1 order by home, window_end desc limit 95) a
                sum(load) over () from (select load from loads where home = 1 order by window_end desc limit 95) a
                (array_agg(load))[95] from loads where home = 1
                max(extract(epoch from d) * 10000 + n) from (select window_end::date as d, count(*) as n from loads group by 1) a
                load from loads order by window_end::date desc, load limit 1
                load from loads order by window_end desc offset (select 950)
                window_end, sum(load) from (table loads union all table older) a group by 1
                l.load from older o left join loads l using (window_end, home)
                load from loads where window_end = (select max(window_end) from loads where load = 1.005)
                """.lines().map(query -> () -> refused("select " + query, "72000")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            * from loads order by window_end desc limit 5000 | 900
            * from loads order by window_end desc limit 100 offset 850 | 50
            distinct window_end, home from loads order by 1 desc, 2 limit 10 offset 200 | 10
            window_end, load - lag(load) over (partition by home order by window_end) from loads order by 1 | 900
            window_end::date, sum(load) from loads group by 1 order by 1 | 1
            """)
    void aListingEndsWithWhatIsRetained(String query, int rows) throws SQLException {
        assertThat(ask("select " + query)).hasSize(rows);
    }

    @Test
    void theSchemaRetainedIsPlainSqlOverWhatIsThere() throws SQLException {
        assertThat(ask("""
                select * from (select row_number() over (partition by home order by window_end desc) as r from retained.loads) a
                where r <= 95""")).hasSize(900);
        assertThat(ask("select * from retained.loads where window_end < '2020-01-01'"))
                .isEmpty();
        assertThat(ask("select * from retained.loads order by 1 desc offset 950"))
                .isEmpty();
        refused("select * from retained.loads a join loads b on b.window_end = a.window_end - interval '5 s'", "72000");
    }

    @Test
    void theDatabaseRetainedRefusesOnlyAStartThatHasExpired() throws SQLException {
        connection = connect("retained", "");
        assertThat(ask("select count(*) from (from public.loads order by 1 desc limit 950) a"))
                .containsExactly("900");
        refused("select * from public.loads where window_end > '2020-01-01'", "72000");
    }

    @Test
    void aTaskThatHasLostNothingNeedsNoStart() throws SQLException {
        results.hasLostResults = false;
        String query = "select count(*) from (from loads order by 1 desc limit 950) a";
        assertThat(ask(query)).containsExactly("900");

        results.beforeRead = () -> results.hasLostResults = true;
        refused(query, "72000");
    }

    /** The results begin 10 s into the second of Berlin's two hours from 02:00. */
    @Test
    void aStartInLocalTimeMustLeaveOutTheFirstOfTwoEqualHours() throws SQLException {
        results.shiftSeconds = Instant.parse("2026-10-25T01:00:00Z").getEpochSecond() - FakeResults.START;
        String query = "select count(*) from loads where window_end at time zone '%s' >= '2026-10-25 02:00:50'";

        refused(query.formatted("Europe/Berlin"), "72000");
        assertThat(ask(query.formatted("Africa/Lagos"))).containsExactly("500");
    }

    @Test
    void theNewestResultOfATaskWithNoRowsIsEmpty() throws SQLException {
        results.lastWithRows = 0;
        assertThat(ask("select * from loads where window_end = (select max(window_end) from loads)"))
                .isEmpty();
    }

    @Test
    void anotherTasksTimesMustBeRetained() {
        results.tables.add(FakeResults.KEPT);
        refused(
                "select count(*) from kept k join loads l on l.window_end = date_trunc('second', k.seen) where k.load = 0.010",
                "72000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (select *, row_number() over (partition by home order by window_end desc) as r from loads) a where r = 1
            (select distinct on (home) * from loads order by home, window_end desc) a
            (select *, max(window_end) over (partition by home) as t from loads) a where window_end = t
            (select home, max(window_end) as window_end from loads group by 1) n left join (values (1)) v(home) using (home)
            loads where (home, window_end) in (select home, max(window_end) from loads group by 1)
            loads a where window_end = (select max(window_end) from loads b where a.home = b.home)
            loads where window_end = (select max(window_end) from loads)
            loads join (select home, max(window_end) as window_end from loads group by 1) n using (home, window_end)
            loads a where not exists (select 1 from loads b where b.home = a.home and b.window_end > a.window_end)
            (select a.* from loads a left join loads b on b.home = a.home and b.window_end > a.window_end where b.home is null) n
            (select distinct home from loads) h, lateral (select window_end from loads l where l.home = h.home order by 1 desc limit 1) n
            loads join (select home, max(load) as load from loads group by 1) n using (home, load)
            (with n as materialized (select distinct on (home) * from loads order by home, window_end desc) select * from n) a
            """)
    void theNewestRowsCanBeGroupedByAnyTime(String rows) throws SQLException {
        String state = "case when window_end > THEN then 'live' else 'stale' end";
        for (String query : List.of(
                "from " + rows + " group by " + state,
                "from " + rows + " group by window_end > THEN",
                "from (select " + state + " as state from " + rows + ") s group by state")) {
            assertThat(askRetained(reaching(95, query))).as(query).containsExactly("10");
        }
    }

    @Test
    void aTimeCanBeComparedAsASubquerysText() throws SQLException {
        assertThat(
                        askRetained(
                                "select count(*) from loads where window_end::text = (select max(window_end)::text from loads)"))
                .containsExactly("10");
    }

    @Test
    void aPickedRowMayHaveANull() throws SQLException {
        assertThat(askRetained(reaching(5, """
                + count(n.share) from loads, (select window_end as t, share from loads where home < 2 order by 1 desc limit 2) n
                where window_end > t - AGO"""))).containsExactly("150");
    }

    @Test
    void aComputedRangeIsToldToTheSecond() throws SQLException {
        String query = "from loads where (select max(window_end) from loads where odd) - window_end <= AGO";
        assertThat(ask(reaching(89, query))).containsExactly("900");
        refused(reaching(90, query), "72000");
    }

    @Test
    void theNewestTimeIsThatOfTheLastRows() throws SQLException {
        results.lastWithRows = FakeResults.OLDEST + 20;
        String query = "from loads where window_end > (select max(window_end) from loads) - AGO";
        assertThat(ask(reaching(5, query))).containsExactly("50");
        refused(reaching(30, query), "72000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            from loads where window_end = (select max(window_end) from loads where odd) | 10
            from older join loads using (window_end, home) | 900
            from (select window_end, home from older) o natural join loads | 900
            from older join loads using (window_end, home) where home = 1 | 90
            * 0 + count(v) from (select lag(load, 500) over (partition by home order by window_end) as v from loads where window_end > THEN) a | 0
            from loads group by date_trunc('day', window_end) | 900
            * 0 + max(home) from (select * replace (-home as home) from loads where window_end::timestamp > THEN::timestamp order by home desc limit 1) a | 0
            from (select home from loads group by 1 having max(load) > 5 and max(home) = 7) a | 1
            from (select load from loads where window_end > THEN order by window_end desc limit 500) a | 50
            from loads where load > (select avg(load) from loads) | 450
            from loads where home in (select home from loads where odd) | 450
            from (select distinct on (home) * from loads order by home, window_end desc) a where load > 5 | 5
            from (select row_number() over (partition by home order by window_end desc) as r from loads) a where r = 1 | 10
            * 0 + sum(v) from (select arg_max(load, window_end) as v from loads group by home) a | 45.990
            * 0 + count(distinct window_end::date) from loads | 1
            """)
    void aPlainFormIsOfWhatIsRetained(String query, String count) throws SQLException {
        results.tables.add(FakeResults.OLDER);
        assertThat(ask(reaching(5, query))).as(query).containsExactly(count);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            from loads a join loads b on b.home = a.home and b.window_end = a.window_end - AGO | 850
            from loads where (home, window_end) in (select home, max(window_end) from loads group by 1) | 10
            from loads a where window_end = (select max(window_end) from loads b where a.home = b.home) | 10
            from loads where seen < window_end and window_end is not null | 900
            from loads where window_end <> THEN and window_end not in (THEN - AGO, '2020-01-01') | 880
            from loads where strftime(window_end, '%H:%M') = '08:01' and extract(dow from window_end) = 5 | 400
            from loads where window_end = date_trunc('minute', window_end) | 10
            from loads group by window_end, window_end > '2020-01-01' limit 1 | 10
            from loads where window_end - seen < AGO | 900
            from loads where window_end::text like '%:30+%' | 20
            from loads where window_end - date_trunc('minute', window_end) < AGO | 50
            from (select window_end - lag(window_end) over (order by window_end) as gap from loads) t where gap > AGO | 0
            * 0 + count(x) from (select load / extract(epoch from window_end) as x from loads) t | 900
            from loads l join (select *, rank() over (partition by window_end order by load) as r from loads) n on r = 1 and l.window_end = n.window_end - AGO | 850
            from loads l join (select *, rank() over (order by window_end desc) as r from loads) n on r > 1 and l.home = n.home and l.window_end = n.window_end - AGO | 840
            from loads where not ((window_end, home) in ((THEN, 1), (THEN, 2))) | 898
            from older join loads l using (window_end, home) where l.load > 9 | 90
            from loads a join loads b using (window_end, home) where a.load > 9 | 90
            from loads a join loads b on b.home = a.home and b.window_end = a.window_end - AGO where a.home = 1 and a.load > b.load | 85
            from loads a join loads b on b.home = a.home and b.window_end = a.window_end + AGO where a.load > 9 | 85
            from loads a where load > 9 and not exists (select 1 from loads b where b.home = a.home and b.window_end > a.window_end) | 1
            from loads a where load > 9 and not exists (select 1 from loads b where b.home = a.home and b.window_end < a.window_end) | 1
            from loads where (home, window_end) in (select home, max(window_end) from loads where load > 9 group by 1) | 1
            from (select date_trunc('minute', window_end) as m, count(*) from loads where load > 5 group by 1) a join (select date_trunc('minute', window_end) as m, count(*) from loads group by 1) b using (m) | 2
            from (select window_end::date as d, count(*) from loads where load > 5 group by 1) a full join (select window_end::date as d, count(*) from loads group by 1) b using (d) | 1
            from loads join (select date_trunc('hour', window_end) as h, avg(load) as v from loads where odd group by 1) a on date_trunc('hour', window_end) = h and load < v + 9 | 900
            from (select floor(extract(epoch from window_end) / 60) * 60 as t from loads where odd group by 1) a join (select floor(extract(epoch from window_end) / 60) * 60 as t from loads group by 1) b on a.t = b.t | 2
            * 0 + count(v) from (select lag(load) over (partition by home order by window_end) as v from loads) a | 890
            * 0 + count(v) from (select lead(load, 500) over (partition by home order by window_end) as v from loads) a | 0
            * 0 + min(s) from (select count(*) over (partition by home order by window_end rows 5 preceding) as s from loads) a | 1
            over (order by window_end rows unbounded preceding) from loads where home = 1 order by window_end desc limit 1 | 90
            from loads group by date_trunc('minute', window_end) order by date_trunc('minute', window_end) desc limit 1 | 400
            * 0 + sum((extract(hour from window_end) = 8)::int) from loads | 900
            from older join (select home, avg(load) from loads group by 1) l using (home) group by window_end > '2020-01-01' | 1000
            from older where home in (select home from loads) group by window_end > '2020-01-01' | 1000
            from older join (select distinct home from loads) l using (home) group by window_end > '2020-01-01' | 1000
            from loads where window_end >= all(select window_end from older where odd) | 10
            from older o join loads using (window_end, home) where o.odd and (home, window_end) in (select home, max(window_end) from older group by 1) | 5
            from (select 1 from loads a left join loads b on b.window_end = a.window_end - AGO where a.odd order by a.window_end desc limit 4) x | 4
            from older o join (select distinct on (home) * from loads order by home, window_end desc) l using (home) group by o.window_end > '2020-01-01' | 1000
            from loads, lateral generate_series(seen, window_end, interval '1 hour') s(g) where load > 1.01 | 809
            from loads, unnest(array[seen, window_end]) s(g) where load > 1.01 | 1618
            from (with m as (select date_trunc('day', window_end) as d from loads where odd group by 1) select 1 from m a full join m b using (d) full join m c using (d)) x | 1
            from (with m as (select window_end - row_number() over (order by window_end) * interval '1 s' as g from loads where load > 9) select 1 from m join (select g from m group by 1) b using (g)) x | 90
            from loads join older o using (window_end, home) where o.quality_level = 'exact' | 900
            from loads a join loads b on b.home = a.home and b.window_end = a.window_end - AGO where a.load is not null | 850
            from loads join older o using (window_end, home) where o.load > 9 and window_end >= (select min(window_end) from loads) | 90
            from older o join loads using (window_end, home) where o.load > 9 and window_end >= (select min(window_end) from loads) | 90
            from (select distinct on (home) 1 from older o join loads using (window_end, home) where o.odd order by home, window_end desc) a | 5
            * 0 + count(p) from (select window_end, lag(load) over (partition by home order by window_end::text) as p from loads) a where window_end > THEN | 50
            * 0 + count(p) from (select window_end, lag(load) over (partition by home, date_bin('5 s', window_end, THEN) order by window_end) as p from loads) a where window_end > THEN | 40
            * 0 + count(p) from (select lag(sum(load)) over (order by window_end::date) as p from loads group by window_end::date) a | 0
            * 0 + count(t) from (select window_end::date, max(window_end) as t from loads group by 1 order by 1 desc limit 1) a | 1
            from loads having max(window_end) > '2020-01-01' | 900
            from loads having bool_or(window_end > '2020-01-01') | 900
            """)
    void anyOtherQueryWithNoStartIsAnsweredOnlyAsRetained(String query, String count) throws SQLException {
        results.tables.add(FakeResults.OLDER);
        refused(reaching(5, query), "72000");
        assertThat(askRetained(reaching(5, query))).as(query).containsExactly(count);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            window_end::text like '2027-01-15%'
            strftime(window_end, '%Y-%m-%d') = '2027-01-15'
            coalesce(window_end, seen) > '2020-01-01'
            window_end + home * interval '1 s' > '2020-01-01'
            case when odd then window_end > '2020-01-01' else true end
            """)
    void aConditionThatIsNotUnderstoodNeedsAStart(String condition) throws SQLException {
        refused("select count(*) from loads where " + condition, "72000");
        assertThat(ask(reaching(5, "from loads where window_end > THEN and " + condition)))
                .containsExactly("50");
    }
}
