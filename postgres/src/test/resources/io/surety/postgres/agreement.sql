-- AgreementTest puts each line to PostgreSQL and to the port.
select count(*) from (select generate_series(to_timestamp(1), to_timestamp(10), interval '1 s') as t) times
select generate_series(1, 3) as i, 7
select * from generate_series(1, 3)
select * from generate_series(timestamptz '2023-10-28 23:00:00Z', '2023-10-29 03:00:00Z'::timestamptz, interval '1 hour')
select count(*) from loads where window_end > '2027-01-15 09:01:00 BST' -- or an error
select count(*) from loads where window_end > '2027-01-15 08:01:00 UTC'
select count(*) from loads where window_end > '2027-01-15 09:01:00 Europe/Berlin'
select timestamptz '2027-07-15 09:01:00 CET' -- or an error
select timestamptz '2027-07-15 09:01:00 UTC+3' -- or an error
select date_bin('1 day', timestamp '2023-11-14 23:13:00', '2001-01-01')
select date_bin('7 hours', timestamp '2023-07-14 23:13:00', timestamp '2001-01-01')
select date_bin('100 ms', seen, '2001-01-01 00:00:00.05Z'), count(*) from loads group by 1 order by 1
select date_bin('1 min', window_end, '2030-01-01'), count(*) from loads group by date_bin('1 min', window_end, '2030-01-01') order by 1
select percentile_disc(0) within group (order by load desc), percentile_cont(0) within group (order by load desc) from loads
select percentile_disc(0.25) within group (order by load desc), percentile_disc(0.3) within group (order by load), percentile_disc(1) within group (order by load desc) from loads
select mode() within group (order by x) from (values (3), (1), (3), (1)) t(x) -- or an error
select format('%s W', max(load)) from loads -- or an error
select count(*) from loads where (load, share) is not null
select (null, null) is null, (1, null) is null, (1, 2) is not null
select count(*) from loads where load = any('{2.0204}'::numeric[])
select count(*) from loads where load = any(cast(array[2.0204] as numeric[]))
select count(*) from loads where load = any('{2.0204}') -- or an error
select (round(count(*), 1) / 7)::float8, round(max(home)) / 2, trunc(max(home)) / 2, sign(max(home)) / 2, floor(max(home)) / 2 from loads
select avg(window_end - seen + home * interval '7 hours') from loads
select corr(share, load), regr_slope(load, share), regr_r2(load, share), regr_intercept(load, share) from loads
select 1 <> all(null::int[]), 1 = any(null::int[])
select 1e3 / 7, 2 ^ 3, 5 % 2.5, round(2.5), 2.5::int, 2.5::float8::int, 3.5::float8::int
select round(avg(x)), avg(x)::int, round(5.0 / 2), (5.0 / 2)::int from (values (2), (3)) t(x)
select round(share), share::int, round(share * 5) from loads where load = 1.010
select extract(epoch from interval '1 year 1 month')
select extract(milliseconds from max(seen) + interval '1 microsecond'), extract(week from max(seen)), extract(timezone from max(seen)) from loads
select extract(hour from interval '50 hours'), extract(day from interval '50 hours'), extract(epoch from date '2020-01-01')
select (1, null) = (1, null), (1, 2) < (1, null)
select substring('hello' from 2 for 2), position('l' in 'hello'), trim(both 'h' from 'hello'), concat('a', null, 1)
select regexp_replace('abcabc', '(b)', '\1\1', 'g'), split_part('a,b', ',', 2), string_to_array('a,b', ',')
select greatest(1, null), nullif(1, 1), 3 between symmetric 4 and 2 -- or an error
select distinct on (home) home, load from loads order by home, window_end desc
select home, ntile(3) over w, percent_rank() over w, cume_dist() over w, sum(load) over w, last_value(load) over w from loads where load % 1 = 0.01 window w as (order by home) order by 1
select odd, grouping(odd), count(share), string_agg(distinct name, ',' order by name) from loads group by rollup (odd) order by 1
select sum(load), max(window_end) - min(seen), max(name) like 'it_s%', max(name) ~ 's', 'a\b', interval '1' day, -2 ^ 2, 7 / 2 from loads where home in (1, 2) and odd is not false
select date_trunc('hour', window_end) as h, count(*) from loads group by date_trunc('hour', window_end) order by date_trunc('hour', loads.window_end)
select date_trunc('minute', l.window_end), count(*) from loads l group by date_trunc('minute', window_end) order by 1
select date_trunc from (select date_trunc('hour', max(window_end)) from loads) t -- or an error
select window_end - lag(window_end) over w from loads where home = 1 window w as (order by window_end) order by window_end limit 3
select (max(window_end) - min(window_end)) / 2 from loads -- or an error
select date_bin('1 day', max(window_end) at time zone 'Asia/Tokyo', '2001-01-01') from loads
select generate_series from (select generate_series(1, 3)) t -- or an error
select (5.0 / 2)::int, round(5.0 / 2), (5 / 2.0::float8)::int, round(5 / 2.0::float8), cast(2.5 as double precision)::int, 2.5e0::int
with a as (select avg(home) as m, avg(home * share * 2) - 0.5 as f from loads) select m::int, f::int, round(m), round(f) from a, (select 1) b
select (home / 2.0)::int, round(home::float8 / 2), (home::float8 / 2)::int from loads group by 1, 2, 3 order by 1, 2
select (home / 2.0)::int, home::float8::text from loads group by (loads.home / 2.0)::int, 2 order by 2
select f::int, round(f) from (select (home * 0.5)::float8 as f from loads group by 1) x order by f
select (select avg(home) from loads)::int, cast(avg(2.5) over () as bigint)
select extract(epoch from to_timestamp(2.5))::int, date_part('epoch', to_timestamp(2.5))::int
select percentile_cont(0.5) within group (order by home)::int, round(percentile_cont(0.5) within group (order by home)) from loads
select count(*) from loads where home not in (select unnest(null::int[])) and home <> all('{1}'::int[])
select count(*) filter (where (home, share) >= (0, 0.5)), count(*) filter (where (share, odd, 1) <> (0.5, false, 1)) from loads
select length(1::float8::text), length(2::float8 || 'x'), length(concat(2::float8, true, null)), true || 'x', interval '2 months' || ''
select timestamptz '2023-10-30 02:30:00Z' - interval '1 day 2 hours', timestamptz '2023-03-31 00:30:00+02' + interval '-1 month -1 day -2 hours'
select date_trunc('month', date '2027-01-15'), array_agg(array[1, 2])
select row(1, 'a b') -- or an error
select count(*) from loads where home = (round(5) / 2 * 2)::bigint
select count(*) from loads where window_end > to_timestamp(1800000090 + round(2.5::float8))
select interval '-1 day 2 hours' + timestamptz '2023-10-29 00:30:00Z'
-- Columns of one name and two types.
select max(round(a.v, 2)), max(round(b.v, 2)), max(trunc(a.v, 1)), max(trunc(b.v, 1)) from (select 2 as v) a, (select load as v from loads) b
select round(a.v, 2), round(b.v, 2) from (select 2 as v) a, (select 17.864 as v) b group by round(a.v, 2), round(b.v, 2)
select round(v, 2), (select round(v, 2) from (select 17.864 as v) b) from (select 2 as v) a
with b as (select round(v, 2) as r from (select 17.864 as v) c) select round(v, 2), r from (select 2 as v) a, b
select a.v::int, b.v::int, round(a.v), round(b.v) from (select avg(home) as v from loads) a, (select 4.5::float8 as v) b
select round(v, 2), round(b.v, 2) / 4, round(b.v)::text from (select 2 as v) a join (select 2.0 as v) b using (v)
-- Repairs of what other repairs give.
select round(100 * count(*) / 7) || '%' = '12857%', length(trunc(count(*))::text), length(concat(sign(count(*)), sign(max(share)))) from loads
select round(round(home) / 4), (round(home, 0) / 4)::int, round(round(home, 0) / 4, 1), round(round(home, 0) / 4) from loads group by home order by home
select round(2), extract(epoch from to_timestamp(2.5))::int, date_part('epoch', to_timestamp(2.5))::int, (2500 / 1e3)::int, 2.5::float8::int
select length(round(home) || '%'), count(*) from loads group by 1
select date_trunc('month', date '2023-11-15') - date_trunc('month', date '2023-10-15')
select date_bin('1 day', window_end::date, '2023-10-01'), count(*) from loads group by 1
select min(date_bin('1 day', window_end::date, date '2023-10-01')), date_bin('7 hours', date '2023-07-14', timestamp '2001-01-01') from loads
select date_bin('1 day', timestamp '2023-07-14 23:13:00', timestamptz '2001-01-01 00:00:00Z'), date_bin('1 day', timestamp '2023-07-14 23:13:00', date '2001-01-01')
select date_bin('7 hours', window_end::date, '2023-10-01 03:00:00') as b from loads group by date_bin('7 hours', window_end::date, '2023-10-01 03:00:00')
select concat(odd::text, odd, odd::int, home::int::boolean), length(concat(home::float8, share::numeric(3,1))), length(home::float8 || ''), length((share * 2)::numeric(3,1) || '') from loads where load = 1.010
select length(share * 2 || '') as l, length(concat(share * 2, odd)), length((share * 2)::text || '') from loads group by l, 2, 3 order by 1, 2
