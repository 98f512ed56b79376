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
-- Values as text, and terms that mean something else to DuckDB.
select (1, null) in ((1, null), (2, 3))
select (1, null) not in ((1, 2), (2, 3))
select count(*) from loads where (home, share) not in ((0, 0.5), (2, 0.5))
select array[1, 2]::text
select array['a b', null, '', 'null', 'x"\']::text
select array[true]::text, array[1.0::float8]::text
select array[array[1,2],array[3,4]]::text
select 'x' || array[1,2]::text
select array_agg(distinct window_end order by window_end)::text from loads where load<0.012
select array[interval '2 months']
select array_to_string(array[true], ',')
select array_to_string(array[interval '2 months'], ',')
select to_json(to_timestamp(0))
select to_json(timestamp '2020-01-01')
select to_json(interval '2 months')
select row_to_json(row(1,2))
select timestamp '2023-01-01 10:00:00.678'::timestamp(1)
select timestamp '2023-01-01 10:00:00.67891'::timestamp(4)
select concat_ws(',', false, 1::float8, interval '2 months')
select -2 >> -2
select 1::real / 3
select 1::real * 0.1, 0.1::real + 1
select 1234567::real, 1e15::float8, 1e-5::float8, 1.5e20::float8
select 1e15::float8::text, 1e-5::float8::text, 'inf'::float8::text, 'nan'::float8::text, 1234567::real::text
select make_timestamptz(-2, 1, 11, 3, 0, 0)
select make_date(-2,1,1)
select date '0001-01-01' - 400
select 'infinity'::timestamptz
select '-infinity'::timestamptz
select 'infinity'::date, 'infinity'::timestamp
select coalesce(max(window_end), '-infinity') from loads where home=77
select to_timestamp(1800000000000)
select * from generate_series(date '2023-01-01', date '2023-01-01', interval '1 day')
select generate_series(date '2023-01-01', date '2023-01-02', interval '1 day')
select count(*) from generate_series(date '2023-10-29', date '2023-10-30', interval '1 hour')
select 'abc'::char -- or an error
select 'abc'::bytea
select timetz '10:00:00+02'
select pg_typeof(1), pg_typeof(1.5), pg_typeof('a'::text), pg_typeof(1::float8)
select regexp_replace('a', 'a', '\b')
select regexp_replace('abc', 'b', '[\&]')
select regexp_replace(E'a\nb', 'a.b', 'x')
select date '2023-11-14' at time zone 'Asia/Tokyo'
select string_agg(name, null) from loads where load<0.012
select nullif(1, 1.5) / 2
select quote_ident('user'), quote_ident('offset'), quote_ident('name')
select row(1,2) is distinct from row(1,null), row(1,null) between row(0,0) and row(1,5)
select row(1,'a b')::text
select concat(row(1,2))
select interval '1 day 2 hours'::interval day -- or an error
select 0x10 -- or an error
select b'101' -- or an error
select 5::bit(4) -- or an error
select '01/02/03'::date -- or an error
select 'a b' ~ '\bb' -- or an error
select json_object('{a}', '{1}') -- or an error
select count(b) from loads a left join loads b on false -- or an error
select count(*) from loads a left join loads b on false where b is null -- or an error
-- Repaired terms in each place of a query.
select share * 2, share + load, 1 - share, share / 3, exp(share), share ^ 2, power(home, 2), (share * 2)::text, share || 'x' from loads where load < 2 order by load
select share * 2, count(*) from loads group by share * 2 order by share * 2
select share * 2 + 1 as x, count(*) from loads l group by x having count(*) > 0 order by l.share * 2 + 1
select share * 2 * 3, sum(share * 2) from loads group by share * 2 having share * 2 > 0 order by 1
select distinct share * home from loads order by share * home
select distinct on (share * home) share * home, load from loads order by share * home, load
select case share * 2 when 0 then 'a' when 1 then 'b' end, count(*) from loads group by case share * 2 when 0 then 'a' when 1 then 'b' end order by 1
select case round(share) when 7 then 'a' when 0 then 'b' end from loads where load = 1.01
select floor(extract(epoch from window_end)/60)*60 AS "time", avg(load) from loads where window_end between '2027-01-15T08:01:00Z' and '2027-01-15T09:01:00Z' group by 1 order by 1
select floor(extract(epoch from window_end)/60)*60, avg(load) from loads group by floor(extract(epoch from window_end)/60) order by floor(extract(epoch from window_end)/60)*60
select to_timestamp(floor(extract(epoch from window_end)/60)*60) t, avg(load)*2 from loads group by t order by t
select floor(load / 2) * 2, count(*) from loads group by floor(load / 2) * 2 order by floor(load / 2) * 2
select load / 2, grouping(load / 2) from loads where load<0.02 group by rollup(load / 2) order by 1
select load / 2, odd from loads where load<0.02 group by grouping sets ((load / 2), (load / 2, odd)) order by 1,2
select load / 2, load / 2 from loads where load<0.02 group by 1, 2 order by 1
select load / 2 from loads where load<0.02 group by (load / 2)::float8, 1 order by 1
select (share * 2)::float8 from loads group by share * 2 order by 1
select (share * 2)::float8 from loads group by 1 order by 1
select share * 2 as share from loads group by share order by 1
select sum(load) over w, count(*) over w from loads where load<1.02 window w as (partition by share * 2 order by load / 2 range between 0.001 preceding and current row) order by load limit 1
select sum(share) over (order by share * home range between 1 preceding and current row) from loads where load%1=0.01 order by home
select string_agg(distinct (share * home)::text, ',' order by (share * home)::text) from loads
select array_agg(distinct share * home order by share * home) from loads
select (select avg(load) from loads) / (select max(share) from loads) * (select 2)
select home, (select max(l.share * 2)) from loads l group by home order by 1
select (select share * 2) from loads group by share order by 1
select count(*) from loads a join loads b on a.share * a.home = b.home / 2.0 and a.window_end = b.window_end
select count(*) from loads where load / 2 between 1 and 2
select count(*) from loads where load / 2 in (0.005, 1.005)
select nullif(share * 2, 0), count(*) from loads group by nullif(share * 2, 0) order by 1
select sum(load) / nullif(sum(share), 0), count(*) / nullif(max(home) * 7, 0.0) from loads
select sum(case when home <> 0 then load / home end) from loads
select count(*) from loads where home <> 0 and load / home > 1
select count(*) from (select load / home as x from loads where home > 0) t where x > 1
select count(*) from loads where home = 0 or load / home > 1
select count(*) from loads where name not like '%0' and load / home > 1
select count(*) from loads where name in (select name from loads where home>0) and load / nullif(home,0) > 1
with recursive t(x) as (select 1::float8 union all select x * 2 from t where x < 9) select * from t
select * from (values (1 / 2.0), (2 ^ 3)) v
select unnest(array[1.5::float8, 2]) * 2
select i from generate_series(1, (2 ^ 2)::int, 2) i
select * from generate_series(null::int, 3, 1)
select * from generate_series(null, null, interval '1 day')
select count(*) from generate_series((select min(window_end) from loads), (select max(window_end) from loads), interval '1 min')
select generate_series(min(window_end)::date, max(window_end)::date + 1, interval '1 day') from loads
select * from generate_series(date '2023-01-01', date '2023-01-01' + interval '1 day', interval '1 day')
select * from generate_series(date '2023-01-01', timestamptz '2023-01-02', interval '1 day')
select d::date, count(load) from generate_series(date '2027-01-16', date '2027-01-17', interval '1 day') d left join loads on window_end::date = d group by 1 order by 1
select d, count(load) from generate_series(date '2027-01-16', date '2027-01-17', interval '1 day') d left join loads on window_end >= d and window_end < d + interval '1 day' group by 1 order by 1
select home, g from loads, generate_series(1, home, 4) g where load = 9.01 order by 2
select 1 limit 4 / 2.0
select count(*) from loads where window_end > to_timestamp(1800000090000 / 1000.0)
select interval '1 s' * (share * 2), max(window_end) + interval '1 s' * (load/2) from loads where load=1.01 group by share, load
select round(avg(load) * 100 / 3), (avg(home) * 1)::int, round((avg(load) / 7)::numeric, 2) from loads
select string_agg(name, ',') over (order by load), string_agg(name, ', ' ) over () from loads where load<0.012
select to_json(share), to_json(name), to_json(array[share]), array[share]::text, to_json(odd), to_json(load), to_json(seen::date) from loads where load in (0.01,1.01) order by load
select row_to_json(t) from (select home as a, share as "it", array[seen] as "b""'%s", row(1,null) r, '{"x": 1}'::json j, array['1'::json] k from loads where load=0.01) t
select array_to_json(array_agg(t order by home)), to_json(array_agg(row_to_json(t) order by home)) from (select home, seen from loads where load in (0.01,1.01)) t
select to_json('NaN'::float8), to_json(array[]::int[]), array[]::int[]::text, null::int[]::text, to_json('a'::text), to_json(array['a',null])
select to_json(home), count(*) from loads group by home order by home limit 1
select to_json(home)::text, count(*) from loads group by to_json(home)::text order by 1 limit 1
select (row_to_json(t))->>'home' from (select home from loads where load=1.01) t -- or an error
select array_to_string(array_agg(share * 2 order by load), ',') from loads where load in (0.01,1.01,2.01)
select array_to_string(array(select odd from loads where load in (0.01,1.01) order by load), ',')
select regexp_replace(name, '\d', ''), regexp_replace(name, '(\w+)''', '\1\\x', 'gi'), regexp_replace(name, 's', name), regexp_replace(name, 's', null) from loads where load=1.01
select regexp_replace(max(name), 's', (select 'x')) from loads
select count(*) from loads where (home, name) in ((1, 'it''s 1'), (2, 'x'))
select name::char(4), window_end::char(10), cast(name as character(2)), 'r'::"char" from loads where load=1.01 -- or an error
select name::character varying, name::character varying(20) from loads where load=1.01
select name, count(*) from (select name::char(4) from loads) t group by 1 -- or an error
select name::char(4), count(*) from loads group by name::char(4) order by name::char(4) -- or an error
select seen::timestamp(1), seen::timestamp(2) without time zone from loads where load=1.01
select count(a) from loads a -- or an error
select load::real * 1000, load::real * load::real, (load::real / 3 / 4) from loads where load=1.011
select array_agg(home) filter (where false) || array[1::bigint], array[1] || array[2] from loads
select array_agg(timestamp '2023-03-26 02:30:00'), array[date '2020-01-01'], ''::bytea
select interval '-1 day'::text, interval '2 months' || '', concat(interval '2 months')
select count(*) from loads where home > 4 and power(home - 4, 0.5) > 1
select count(*) from loads where home < 4 and exp(home * 100) > 1
select count(*) from loads where home > 4 and sqrt(home - 4) * 2 > 1
select (1,2) in ((1,null),(1,2)), (1,2) in ((1,null),(2,2)), (1,2) not in ((2,null),(2,2)), ((select null::int),2) in ((1,2),(3,4)), (null,null) in ((1,2))
select count(*) from loads group by home having (home, max(share)) not in ((0,1),(2,0.5))
select count(*) from loads where (home, share) in (('1','0.5'),('0','0.5'))
select count(*) from loads where (window_end, home) in (('2027-01-15 08:01:00Z', '1'))
select round(avg(home) * 2, 1) || ' W' = '9.0 W', round(100.0 * count(*) / 4, 2) || '%' = '22500.00%', round(-avg(home) / 1000, 1)::text = '0.0' from loads
select length(r || ''), length(concat(n)) from (select round(avg(home) * 2, 2) as r, round(avg(home) filter (where false), 1) as n from loads) t
select length(sum(home) || ''), greatest(sum(load), 0.25 * max(load)) from loads
select length(concat_ws(':', max(home), round(count(*)))), length(array_to_string(array_agg(round(home)), ',')) from loads
select load::numeric(38,1), count(*) from loads group by 1 order by 1
select (load::numeric * load)::numeric, count(*) from loads where load < 0.02 group by 1 order by 1
select count(*) from loads l join (select round(share) r from loads group by 1) b on round(l.share) = b.r
select count(*) from (select round(share) r from loads group by 1) b join loads l on b.r = round(l.share)
select count(b.r) from loads l left join (select round(share) r from loads group by 1) b on round(l.share) = b.r or l.home < b.r
select count(*) from loads l join (select 0 r) b on round(l.share) + b.r = 0
select count(*) from loads where round(share) in (select round(share) from loads)
select count(*) from loads a where exists (select 1 from loads b where round(b.share) = round(a.share))
select (select round(a.share)), (select (select round(a.share))) from loads a where load = 1.01
select a.*, round(share) from (select home, share from loads) a group by 1, 2, 3 order by 1
select a.*, (share * 2)::text = '1', (share * 2)::text from (select home, share from loads) a group by 1, 2, 3, 4 order by 1
select count(*) over w, sum(home) over w from loads where load % 1 = 0.01 window w as (partition by round(share * home)) order by home
select nullif(home, 0) * 2.5::float8, coalesce(share * 2, 0) * 3, (home * 2)::bigint * share, (home / 2)::bigint / share, cast(home - 1 as bigint) - share from loads where load = 3.01
select length(sum(home) over () || ''), sum(sum(home)) over (), coalesce(sum(sum(load)) over (), 0.25 * max(load)) from loads group by home having sum(home) > 0 order by sum(load)
select window_end at time zone 'Asia/Tokyo', (window_end at time zone 'UTC') at time zone 'Asia/Tokyo', date_trunc('day', window_end at time zone 'Asia/Tokyo') from loads where load=1.01
select to_timestamp(extract(epoch from window_end)::bigint / 60 * 60), count(*) from loads group by 1 order by 1
select extract(epoch from window_end) * 1000 from loads where load=1.01
select home, avg(load) * 2 from loads group by home having avg(load) * 2 > 3 order by avg(load) * 2 desc
select home, 100.0 * sum(load) / sum(sum(load)) over () from loads group by home order by 1
select nullif(home, 0), count(*) from loads group by 1 order by 1
select case when load > 1.5 then 1 else 0 end, count(*) from loads group by 1 order by 1
select nullif(case when load > 1.5 then 7 else 0 end, 0) / 2 from loads where load=2.01
select nullif(home, 0.0)::bigint / 2, nullif(home, share) / 2, nullif(home, 0.0) % 2 from loads where load=3.01
select home * 2, count(*) from loads group by 1 union all select share * 2, count(*) from loads group by 1 order by 1, 2
select (home * 2)::float8, count(*) from loads group by 1 order by 1
select (home / 2) * share, (home / 2)::float8 / 2, home / 2 / share from loads where load=3.01
with a(v) as (select 3), b(v) as (select 3::float8) select a.v / 2, b.v / 2 from a, b
select home / 2 as x, share as home from loads where load in (3.01, 2.01) order by home / 2, load
select avg(home) as home, count(*) from loads where home / 2 = 1 group by odd order by 1
select x.*, v / 2, w / 2 from (select 3 as v, 3::float8 as w) x group by 1, 2, 3, 4
select x.*, v / 2, v / 2.0, v::float8 / 2 from (select 3 as v) x group by 1, 2, 3, 4
select x.*, v::int, v::text from (select 3::float8 as v) x group by 1, 2, 3
select x.*, v::numeric(3,1) || '' = '3.0', v::int + 1, v::text from (select 3::float8 as v) x group by 1, 2, 3, 4
select x.*, v::int, v::text from (select 3.3::float8 as v) x group by 1, 2, 3
select count(*) from loads where name ~ '\d' and name !~* 'X\\b'
select regexp_replace(name, '[^0-9]', '', 'g')::int from loads where load=3.01
select regexp_replace(name, '[^0-9]', '', 'g'), count(*) from loads group by regexp_replace(name, '[^0-9]', '', 'g') order by 1
select regexp_replace(name, '[^0-9]', max(name), 'g') from loads group by name order by 1
select regexp_replace(regexp_replace(name, 'i', regexp_replace(name,'t','x')), 's', '') from loads where load=3.01
select count(*) from loads a join loads b on regexp_replace(a.name, 's', '') = regexp_replace(b.name, 's', '') and a.window_end = b.window_end
select count(*) from loads a left join loads b on (a.home, b.home) in ((1,2),(3,4)) and a.window_end = b.window_end
select (home, odd) in ((1,true),(2,false)), count(*) from loads group by (home, odd) in ((1,true),(2,false)) order by 1
select count(*) from loads a where exists (select 1 from loads b where (a.home, b.home) in ((1,2)) and b.window_end = a.window_end)
select (select to_json(a.share)), (select array[a.home, a.home]::text), (select row_to_json(row(a.home))) from loads a where load=3.01
select array_agg(home order by home)::text, array_agg(name order by home)::varchar(200) from loads where load%1=0.01
select (array_agg(home) over (order by home))::text from loads where load%1=0.01 order by home
select (select array_agg(home order by home) from loads where load%1=0.01)::text
select to_json((select array_agg(home order by home) from loads where load%1=0.01))
select string_agg(distinct name, ',' order by name) filter (where odd) from loads
select make_date(2024, 2, 29), make_timestamp(2024, 2, 29, 1, 2, 3.5), make_date('2024', 1, 1)
select home as x, 'a' as b from loads where load=3.01 and name like'it%'
select cast(home as char) from loads where load=3.01 -- or an error
select 1 as "0x1", '0x1', 10 as a0b1, 0 x
-- Series from columns and aggregates.
select count(*), min(g) from (select min(window_end) a, max(window_end) b from loads) r, generate_series(a, b, interval '1 minute') s(g)
select count(*), min(g) from (select min(window_end)::timestamp a, max(window_end)::timestamp b from loads) r, generate_series(a, b, interval '1 minute') s(g)
select count(*), min(g) from (select min(window_end)::date a, max(window_end)::date + 2 b from loads) r, generate_series(a, b, interval '1 day') s(g)
select count(*) from (values (to_timestamp(1800000000))) v(t), lateral generate_series(t - interval '2 seconds', t, interval '1 hour') s(g)
select (select min(g) from generate_series(seen, window_end, interval '1 hour') s(g)) from loads where load = 1.01
select generate_series(min(window_end), max(window_end), interval '1 minute') from loads
select generate_series(min(window_end), max(window_end), '1 minute') from loads
select generate_series('2027-01-15 08:00:30Z', max(window_end), interval '1 minute') from loads
select generate_series(min(home), max(home), 4) from loads
select generate_series(min(home) over (), 5, 2) from loads where load = 1.01
select generate_series(home, home + 2, 2) from loads group by home order by 1
select sum(g) from (select min(home) a, max(home) b from loads) r, generate_series(a, b, 1) s(g)
select sum(g) from loads a, generate_series((select min(home) from loads b where b.odd = a.odd), home, 2) s(g)
-- Doubles that are numerics to PostgreSQL, and casts that make floats of them.
select sum(exp(-load * 100)) < 99, sum(power(0.5, load * 400)) < 99, sum(power(0.001, home * 20)) from loads -- or an error
select sum(load * exp(-extract(epoch from (to_timestamp(1800000099) - window_end)) * 10)) from loads -- or an error
select sum(w * w), sum(w / 1e300) < 1 from (select exp(-load * 70) as w from loads) t -- or an error
select sum(1 / (1 + exp(load * 100))) from loads -- or an error
select sum(exp(-m * 100)) from (select avg(load) as m from loads group by home) t -- or an error
select length(v || ' W') from (select round(avg(home) * 2, 1)::float8 v from loads) a
select length(round(avg(home) * 2, 1)::float8 || ' W'), length(cast(round(avg(home) * 2, 1) as double precision)::text) from loads
select (extract(epoch from window_end) * 1000000)::text like '1800000010000000%' from loads where load = 1.01
select length(v::float8 || ' W'), length(v::float8::text) from (select round(avg(home) * 2, 1) v from loads) a
select length(w || ' W') from (select v::float8 w from (select round(avg(home) * 2, 1) v from loads) a) b
select length(v || ' W') from (select round(home / 1.0, 1)::float8 v from loads group by 1) a
select share::float8 || 'W', share::float8::text, share::float8 + 1 from loads where load=1.01
select (avg(home)::float8)::int, round(avg(home)::float), round(avg(home)::double precision) from loads
select percentile_cont(0.5::float8) within group (order by load::float8) from loads
select distinct load::float8 from loads order by load::float8 limit 2::float8
select load::float8, count(*) from loads group by load::float8 order by 1 limit 2
select * from (select load::float8, home::float8 h from loads) t order by 1 limit 2
select sum(home::float8) over (order by load::float8 range 0.5::float8 preceding) from loads order by 1 desc limit 2
select null::float8, null::float8 + 1, 'nan'::float8::text, array[1::float8]::text, coalesce(null::float8, 1)
-- Reals, constants, intervals and sums.
select sum(0.1::real)
select concat('a'::char(3), 'b'), 'a'::char(3) || 'b', concat_ws('|', name::char(8), 1) from loads where load = 1.01 -- or an error
select substring('hello' from '2'), substring('h2o', '2'), substring('ab', 2), substr('ab', '2')
select *, round(v), round(v::numeric, 1) from (select 0.5::float8 as v) a group by 1, 2, 3
select array_to_string(array[1e15::numeric(20) / 1.0], '') like '1000%', array[1e17::numeric(20) / 1.0]::text like '{1000%', array[1e17::float8]::text like '%e%', (1 / 100000.0)::text like '0.0000%'
select array_to_string(array_agg(share * 1e20), ',') like '%e%', array_agg(share * 1e20)::text like '%e%' from loads
select sign(1 / 2.0) * exp(-700.0) * exp(-700.0) < 1 -- or an error
select sign(1 / 2.0) / 2, sign(share) / 2 from loads where load = 1.01
select array[1] || null::int[], null::int[] || array[2], null::int[] || null::int[]
select interval '1 hour' / 2, interval '1 day' / 3, interval '1 month' / 4, interval '1 hour' / 2.5, interval '7 s' / 2::bigint, interval '1 hour' / 2 / 2
select (max(window_end) - min(window_end)) / count(*), min(window_end) + (max(window_end) - min(window_end)) / 2 from loads
select window_end::time, cast(seen as time), count(*) from loads where window_end::time > '08:01:37' group by 1, 2 order by 1 desc limit 2
select '2027-01-01T22:15Z'::timestamptz, timestamptz '2027-01-01 22:15+05:30', cast('2027-01-01 22:15 Asia/Tokyo' as timestamptz), '2027-01-01T22:15Z', '2027-01-01 22:15 -03'::timestamptz
select count(*) from loads where window_end between '2027-01-15T08:01Z' and '2027-01-15T09:02+01:00'
select count(*) from loads where (window_end, home) > ('2027-01-15 08:01:30Z', 2)
select count(*) from loads where (name, home) > ('it''s 3', 2)
select * from generate_series('2023-01-01'::timestamp, '2023-01-03 12:00', '1 day')
select * from generate_series('2023-01-01'::date, '2023-01-02 13:00', '12 hours')
select * from generate_series('2023-01-01'::date, '2023-01-02 13:00:00+09', '12 hours')
select generate_series('2023-01-01', '2023-01-03'::timestamptz, '1 day')
select row_to_json(a) from (select home, max(load), count(*) from loads group by 1 order by 1) a
select regexp_replace(E'a\nb', '^b', 'x', 'n'), regexp_replace(E'a\nb', '^b', 'x', 'g')
select sum(share), avg(share), sum(distinct share), sum(share) filter (where odd), sum('infinity'::float8), sum(share order by home), sum(sum(share)) over () from loads
select home, sum(share) s, avg(sum(share)) over (order by home rows 1 preceding) from loads group by 1 having sum(share) > 0 order by sum(share), 1
select sum(load), (select sum(load) from (select share as load from loads) a) from loads
select max(power(home, 2)), max(power(load, 0.5)) > 3, max(exp(-home)), 2 ^ 10, max(10 ^ (load / 10)) > 1 from loads
select 0.1::real = 0.1, 0.5::real = 0.5, 0.1::real = '0.1', 0.1::real > 0.1, 16777216::real = 16777217, 0.1::real = 0.1::real
select count(*) from loads where load::real between 1.011 and 1.019
select count(*) from loads where load::real <= load
select v / 2, v from (select 3 as v) a join (select 3::float8 as v) b using (v)
select v / 2, v, count(*) from (select 3 as v) a left join (select 3.0 as v) b using (v) where v > 1 group by v order by v
select (array[array[1, 2], array[3, 4]])[2][1]
select (array[array[1, 2], array[3, 4]])[1] -- or an error
select unnest(array[array[1, 2], array[3, 4]]) -- or an error
select home / 2, (window_end - seen) / 2, 'a//b', count(*) from loads group by 1, 2 order by 1
select l.home, count(*) from loads l join (select 1.0 as home) k using (home) group by l.home order by home
select extract(epoch from window_end) / 86400, sum(load) from loads group by 1 order by 1 desc limit 3
select window_end + home * interval '1 ms', sum(load) from loads group by 1 order by 1 desc limit 3
select case when load::real > 5 then 'hi' end, load::real between 1 and 2, count(*) from loads group by case when load::real > 5 then 'hi' end, load::real between 1 and 2 order by 1, 2
-- The padding of char(n), and a pattern's longest word.
select 'a'::char(3), name::char(8) as padded, length(name::char(8)) from loads where load = 1.01 -- or an error
select 'a'::char(2) like 'a_', 'a'::char(2) not like 'a', 'a'::char(2) ilike 'A ', 'a'::char(2) ~ 'a$', 'a'::char(2) !~* 'A$', 'a' like 'a'::char(2) -- or an error
select v from (select 'a'::char(2) as v) a where v like 'a_' -- or an error
select b.v, v || '|', concat(v, '|') from (select v from (select 'a'::char(2) as v) a) b where v = 'a' order by v -- or an error
select name::char(8), count(*) from loads where name like '%1' group by name::char(8) order by name -- or an error
select name, count(*) from (select name::char(8) from loads) a where name = 'it''s 1' group by name order by name -- or an error
select distinct name::char(8) as n from loads order by n desc limit 2 -- or an error
select regexp_replace('abc', 'a|ab', 'x'), regexp_replace('5 kWh 2 kW', 'kw|KWH', '', 'gi'), regexp_replace('homes', '^(home|homes)', '[\1]') -- or an error
select regexp_split_to_array('a--b-c', '-|--')::text, regexp_replace('abcd', '(a|ab)(c|bcd)', 'x'), regexp_replace('cab', '^a|ab', 'x') -- or an error
-- Names.
with heavy as (select home::int from loads where load > 9) select distinct home from loads where home in (select home from heavy) order by 1
select distinct on (window_end) window_end::date, load from loads where home = 2 order by window_end, load desc
select home::text from loads where home > 7 group by home having home > 8 or max(home) = 8 order by home + 1 desc
select (home * -1)::int, (-home)::text, case when odd then 1 else home end, case when odd then 1 end, coalesce(share, 0), nullif(home, 1), 1, null, true, 1e3, 'a' from loads where load = 1.01
select distinct case when odd then -home else home end from loads order by home
select coalesce(share, 0), count(*) from loads group by 1 order by coalesce
select count, max, "case" from (select count(*), max(load)::int, case when true then 1 end from loads) t
select extract(hour from seen), extract(epoch from seen), date_part('hour', seen), date_part('epoch', seen), trim(name), seen at time zone 'UTC', (array[home])[1], array[1], interval '1' day, date '2020-01-01', name ~ 'a', name like 'a', position('a' in name), current_date, to_timestamp(1::int), to_timestamp(home::float8), to_hex(home::int) from loads where load = 1.01
select (select max(home) from loads), (select 1 as one), exists(select 1), array(select 1), 1 in (select 1), (select home::int from loads order by home limit 1), (select 1 as a union select 1)
select (select name::text from (values (1)) v), (select k as home from (values (1), (2)) v(k) where k = home) from loads where load = 2.01
select count(*) from loads where exists (select k as home from (values (1), (2)) v(k) where k = home)
select * from (select max(load), max(home), 1, 2 from loads) t
select * from (values (1, 2)) v
select percentile_cont(0.5) within group (order by load), row_number() over (), sum(sum(home)) over (), grouping(odd) from loads group by odd order by 1
select "MWh" < 1 from (select max(load) * 1000000 as "mWh", max(load) / 1000 as "MWh" from loads) x
select home from (select home, sum(load) as "kWh", max(load) as kwh from loads group by home) x where kwh < 2 order by 1
select home as "Home", -load as "Load", load from loads where load < 2.011 order by load desc, "Load" limit 2
select -home as "Home" from loads group by home order by home
select * from (select *, -home as "Home" from (select home from loads) l) t where "Home" = -1 limit 1
select sum(load) as "Sum", sum(home), count(*) as "Count", count(share) from loads group by odd order by sum, "Count"
with "Loads" as (select 1 as home) select count(*) from loads, "Loads"
with t("A", a) as (select 1, 2), u as (select 3 as "A") select t."A", a, "T"."A", row_to_json(t) from t, u "T"
select count(*) from (select 1 as "Home") a natural join loads -- or an error
select count(*) from (select 1 as "Home") a where exists (select 1 from loads where "Home" = 77 or home = 77)
select date(window_end), home from loads where load < 1.011 order by window_end desc, home limit 3
select date(window_end), count(*) from loads group by date(window_end) order by date
select home from loads order by home::text collate "C" limit 1
select pg_size_pretty(null::bigint)
-- Text that is read as a time.
select * from (values (9), ('10')) v order by 1 -- or an error
select time '12:30:00 AM' -- or an error
select count(*) from loads where window_end::time between '09:00:00 AM' and '09:01:00 PM' -- or an error
select count(*) from loads where window_end::time <> all('{"09:01:00 PM"}') -- or an error
select (t || ' PM')::time, count(*) from (values ('04:00:00')) v(t) group by 1 -- or an error
select '2020-01-01 BC'::date -- or an error
select '2020-01-01 04:00:00 PM'::timestamp -- or an error
select '2020-01-01 04:00:00 PM'::timestamp::time, '2020-01-01 04:00:00 PM'::time -- or an error
select (d || '-01')::date, (d || '-01 10:00')::timestamptz, ('1' || ' day')::interval, left(d, 4)::int from (values ('2020-01')) v(d)
select '2020-01-01 +01'::date, '10:00:00+02'::time, '2020-01-01 10:00:00+02'::timestamp, '2020-01-01T10:00:00.123456789Z'::timestamptz, '2020/01/02'::date
select * from generate_series('2020-01-01 04:00:00 PM'::time + date '2020-01-01', '2020-01-01 17:00', '1 hour') -- or an error
select max(window_end) at time zone z from loads, (values ('CET')) v(z) group by z -- or an error
select max(window_end) at time zone z from loads, (values ('Asia/Tokyo')) v(z) group by z
select 9 union select '10' order by 1 -- or an error
select (time '16:00', 1) = ('04:00:00 PM', 1) -- or an error
select count(*) from loads where window_end::time > any('{"09:01:00 PM"}') -- or an error
select count(*) from loads where load >= all('{1.0104}') -- or an error
select count(*) filter (where (load, home) >= ('1.0104', 1)), count(*) filter (where (load, home) in (('1.0104', 1), ('2.01', 2))), count(*) filter (where ('1.0104', '1') = (load, home)) from loads
select 'a'::pg_catalog.bpchar(3) -- or an error
select regexp_replace('abc', 'b*', 'x', 'g') -- or an error
select regexp_replace('a b', '\s*', '', 'g'), round(date_part('epoch', to_timestamp(150)) / 60), round(date_part('minute', to_timestamp(150)) / 4), date_part('second', to_timestamp(2.5))::int, date_part('milliseconds', to_timestamp(2.5001))
select date_part('hour', window_end), date_part('minute', window_end)::int % 2, count(*), sum(date_part('second', window_end)) from loads where date_part('dow', window_end) in (5, 6) group by date_part('hour', window_end), 2 order by 1, 2
select generate_series('2026-10-24 02:30:00', timestamptz '2026-10-26 02:30:00', interval '1 day') -- or an error
select generate_series('2026-10-24 04:30:00', timestamptz '2026-10-26 02:30:00', interval '1 day'), generate_series('1', 3, '2')
-- Days that are added into a change of the clocks.
select timestamptz '2026-10-24 02:30:00' + interval '1 day', timestamptz '2026-10-26 02:30:00' - interval '1 day', timestamptz '2026-10-18 02:30:00' + '1 week', timestamptz '2026-09-25 02:30:00' + interval '1' month
select t + n * interval '1 day', t + interval '0 days', t + interval '24 hours', date_add(t, interval '1 day') from (values (timestamptz '2026-10-24 02:30:00', 1), ('2026-10-25 02:30:00+02', 0)) v(t, n)
select * from generate_series(timestamptz '2026-10-24 02:30:00', '2026-10-26 02:30:00', '1 day') -- or an error
select * from generate_series(timestamptz '2026-10-24 02:30:00' + interval '1 day', timestamptz '2026-10-25 04:00:00', interval '1 hour')
select * from generate_series(date_trunc('day', timestamptz '2026-10-24 12:00:00'), timestamptz '2026-10-26 02:30:00', '1 day') as d
select count(*) over (order by t range '1 day' preceding) from (values (timestamptz '2026-10-25 02:30:00+02'), ('2026-10-26 02:30:00')) v(t) -- or an error
select count(*) over (order by t range between current row and '1 day' following) from (values (timestamptz '2026-10-24 02:30:00'), ('2026-10-25 02:30:00')) v(t) -- or an error
select count(*) over (order by t range interval '1 day' preceding) from generate_series(timestamptz '2026-03-28', '2026-03-31', '30 minutes') t order by t -- or an error
select count(*) over (order by window_end range interval '1 day' preceding), avg(load) over (order by window_end::date desc range '7 days' preceding) from loads where home = 1 order by load limit 2
select lag(home, 1, 0.5) over (order by load) from loads order by load limit 1 -- or an error
select sum(1 / (1 + exp(least(load * 100, 700)))) from loads
select load - '0.01' = 1, home + '1', '3' / home, greatest(seen - window_end, interval '0'), least(interval '25 hours', '1 day') from loads where load = 1.01
select sum(load * exp(greatest(-load * 100, -500))), max(power(load - 5, 2)), max(sqrt(load * load / 3)), count(*) filter (where power(load, 2) > 4.5), round(0.1 ^ 2, 9) = 0.01, sign(1 / 2.0) / 2, 'r'::"char" = 'r' from loads -- or an error
select round(sum(load * exp(greatest(-load * 100, -500))), 12), round(max(power(load - 5, 2)), 12), max(sqrt(load * load / 3)), count(*) filter (where power(load, 2) > 4.5), round(0.1 ^ 2, 9) = 0.01, sign(1 / 2.0) / 2, 'r'::"char" = 'r' from loads
select floor(power(load / 2, 2)) * 2, count(*) from loads group by floor(power(load / 2, 2)) order by floor(power(load / 2, 2)) * 2
-- Exponents, and the ends of a float's range.
select 1e-1 + 2e-1 = 3e-1, 1.5e3 / 7, round(2.5e0), 1E+2::text, -1e2, max(load) * 1e15, .5e1, max(share) * 1e-1 from loads
select 1e-50 + 2e-50 = 3e-50 -- or an error
select 1e400 < 1e401 -- or an error
select exp(1000.0) < exp(1001.0) -- or an error
select power(10.0, 400) < power(10.0, 401) -- or an error
select exp(700.0) * exp(700.0) < exp(700.0) * exp(701.0) -- or an error
select sum(exp(709.0 + home * 0)) < sum(exp(709.5 + home * 0)) from loads -- or an error
select ceil(-0.5::float8), round(-0.4::float8), -0.0::float8, round(-1 / 4.0), round(-1 / 40.0, 1)::float8, 0 / -2.0, ceil(-1 / 2.0)::text, -(0 / 1.0), (0 / 1.0) * -1
select '{"a": 1.50}'::json ->> 'a' -- or an error
select '{"a": 1.50}'::json -> 'a' -- or an error
select regexp_replace('ab', 'a?(ab)?', 'x') -- or an error
select regexp_replace('abc', p, 'x') from (values ('a|ab')) v(p) -- or an error
select substring('abc' from 'a|ab') -- or an error
-- What analysts write.
select date_trunc('day', window_end)::date as day, count(distinct home), count(distinct (home, odd)), round(avg(load), 2), round(stddev(load)::numeric, 3), ceil(max(share)), min(name) from loads where window_end > now() - interval '100 years' or true group by 1
select home, load - lag(load) over w, round(100.0 * load / sum(load) over (), 2), rank() over (order by load desc), first_value(name) over w, lead(window_end, 2, seen) over w from loads where load % 1 < 0.012 window w as (partition by home order by window_end) order by load
select case when load < 2 then 'low' when load < 5 then 'mid' else 'high' end as band, count(*) filter (where odd), bool_or(odd), string_agg(distinct home::text, ', ' order by home::text), sum(odd::int) from loads group by 1 order by 1
select extract(dow from window_end) in (0, 6) as weekend, extract(hour from window_end at time zone 'Asia/Tokyo')::int / 6, avg(load)::numeric(10, 2), 'home ' || min(home), lpad(max(home)::text, 4, '0') from loads group by 1, 2
select t, coalesce(sum(load), 0) from generate_series(timestamptz '2027-01-15 08:00:00Z', '2027-01-15 08:02:00Z', '1 minute') t left join loads on date_trunc('minute', window_end) = t group by t order by t
select d::date, count(home) from generate_series(date '2027-01-14', date '2027-01-15' + 1, interval '1 day') d left join loads on window_end::date = d::date group by 1 order by 1
select home, (load - avg(load) over ()) / nullif(stddev_pop(load) over (), 0), abs(load - 5) < 1, ln(1 + load), sqrt(load), floor(load / 0.5) * 0.5, mod(home, 3), greatest(load - 5, 0) from loads where load % 1 = 0.01 order by 1 -- or an error
select home, (load - avg(load) over ()) / nullif(stddev_pop(load) over (), 0), abs(load - 5) < 1, round(ln(1 + load), 12), sqrt(load::float8), floor(load / 0.5) * 0.5, mod(home, 3), greatest(load - 5, 0) from loads where load % 1 = 0.01 order by 1
select regr_slope(load, extract(epoch from window_end) - 1800000000), corr(load, home), percentile_disc(array[0.25, 0.75]) within group (order by load), (array_agg(load order by window_end desc, home))[1], max(window_end)::date - min(window_end)::date from loads
select upper(name), split_part(name, ' ', 2)::int, replace(name, ' ', '_'), substring(name, 1, 2), name ilike '%IT%', concat_ws('-', home, load), regexp_replace(name, '\D+', '', 'g'), name ~ '(1|2)$' from loads where load = 1.01
select home from loads where load > (select avg(load) from loads) and home not in (select home from loads where odd) except select 8 intersect select 8 order by 1
select a.home, b.load - a.load from loads a join loads b on a.home = b.home and b.window_end = a.window_end + interval '1 minute' where a.load % 1 = 0.01 order by 1
select home, l.load from (select distinct home from loads) h, lateral (select load from loads where home = h.home order by window_end desc limit 1) l order by 1
select age(date '2027-01-15', date '2020-03-01'), date_trunc('month', date '2027-01-15') + interval '1 month' - interval '1 day', (3 || ' days')::interval, localtimestamp > '2020-01-01', current_date - 7 < now()
