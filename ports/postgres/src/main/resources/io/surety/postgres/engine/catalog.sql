-- As much of PostgreSQL's catalog as its clients need to list tasks and columns.
-- Catalog.java defines pg_task_columns, pg_known_types, pg_settings and current_setting.
-- A macro that repeats an argument, and can be nested, must be listed in Nesting.java.

CREATE TYPE name AS text;
CREATE TYPE regclass AS text;
CREATE TYPE regtype AS text;
CREATE TYPE regproc AS text;
CREATE TYPE regnamespace AS text;

CREATE MACRO version() AS 'PostgreSQL ' || current_setting('server_version') || ' (Surety)';
CREATE MACRO current_database() AS current_setting('database');
CREATE MACRO "current_catalog"() AS current_setting('database');
CREATE MACRO "current_user"() AS current_setting('session_authorization');
CREATE MACRO "session_user"() AS current_setting('session_authorization');
CREATE MACRO "user"() AS current_setting('session_authorization');
CREATE MACRO "current_schema"() AS 'public';
CREATE MACRO current_schemas(hidden) AS if(hidden, ['pg_catalog', 'public'], ['public']);

CREATE VIEW pg_namespace(oid, nspname, nspowner) AS VALUES (11, 'pg_catalog', 10), (2200, 'public', 10);
CREATE VIEW pg_roles AS SELECT 10 AS oid, 'surety' AS rolname;
CREATE VIEW pg_am AS SELECT 2 AS oid, 'heap' AS amname;
CREATE VIEW pg_database AS
  SELECT 1 AS oid, current_database() AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate, 'C' AS datctype,
    true AS datallowconn, false AS datistemplate, NULL::text[] AS datacl;
CREATE VIEW pg_type AS
  SELECT oid, typname, typarray, typlen, 11 AS typnamespace, 'b' AS typtype, 0 AS typbasetype, -1 AS typtypmod, 0 AS typelem,
    0 AS typrelid, 0 AS typcollation, false AS typnotnull, ',' AS typdelim, typname || 'in' AS typinput, NULL::text AS typdefault,
    typname || 'recv' AS typreceive
  FROM pg_known_types;
CREATE VIEW pg_proc AS SELECT typreceive AS oid, typreceive AS proname, 11 AS pronamespace FROM pg_type;
CREATE VIEW pg_class AS
  SELECT DISTINCT task_oid AS oid, task AS relname, 2200 AS relnamespace, 'r' AS relkind, 10 AS relowner, 2 AS relam,
    0 AS relchecks, false AS relhasindex, false AS relhasrules, false AS relhastriggers, false AS relrowsecurity,
    false AS relforcerowsecurity, false AS relispartition, 0 AS reltablespace, 0 AS reloftype, 0 AS reltoastrelid,
    'p' AS relpersistence, 'd' AS relreplident, NULL::text[] AS reloptions, NULL::text AS relpartbound
  FROM pg_task_columns;
CREATE VIEW pg_attribute AS
  SELECT task_oid AS attrelid, name AS attname, place AS attnum, type_oid AS atttypid, typlen AS attlen,
    if(digits > 0, digits * 65536 + scale + 4, -1) AS atttypmod, place = 1 AS attnotnull, false AS atthasdef,
    false AS attisdropped, 0 AS attcollation, '' AS attidentity, '' AS attgenerated, 'p' AS attstorage,
    '' AS attcompression, -1 AS attstattarget
  FROM pg_task_columns JOIN pg_known_types ON oid = type_oid;
CREATE VIEW pg_tables AS SELECT 'public' AS schemaname, relname AS tablename, 'surety' AS tableowner FROM pg_class;

-- information_schema
CREATE VIEW pg_standard_schemata AS SELECT current_database() AS catalog_name, nspname AS schema_name FROM pg_namespace;
CREATE VIEW pg_standard_tables AS
  SELECT current_database() AS table_catalog, 'public' AS table_schema, relname AS table_name, 'BASE TABLE' AS table_type FROM pg_class;
CREATE VIEW pg_standard_views AS FROM pg_standard_tables LIMIT 0;
CREATE VIEW pg_standard_columns AS
  SELECT current_database() AS table_catalog, 'public' AS table_schema, task AS table_name, name AS column_name,
    place AS ordinal_position, NULL::text AS column_default, if(place = 1, 'NO', 'YES') AS is_nullable, sql_name AS data_type,
    NULL::int AS character_maximum_length, nullif(digits, 0) AS numeric_precision, if(digits > 0, scale, NULL) AS numeric_scale,
    typname AS udt_name
  FROM pg_task_columns JOIN pg_known_types ON oid = type_oid ORDER BY task, place;

-- What a task never has.
CREATE VIEW pg_extension AS SELECT '' AS extname, '' AS extversion LIMIT 0;
CREATE VIEW pg_range AS SELECT 0 AS rngtypid, 0 AS rngsubtype, 0 AS rngmultitypid LIMIT 0;
CREATE VIEW pg_views AS SELECT '' AS schemaname, '' AS viewname LIMIT 0;
CREATE VIEW pg_description AS SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS description LIMIT 0;
CREATE VIEW pg_attrdef AS SELECT 0 AS adrelid, 0 AS adnum, '' AS adbin LIMIT 0;
CREATE VIEW pg_collation AS SELECT 0 AS oid, '' AS collname LIMIT 0;
CREATE VIEW pg_inherits AS SELECT 0 AS inhrelid, 0 AS inhparent, 0 AS inhseqno, false AS inhdetachpending LIMIT 0;
CREATE VIEW pg_publication AS SELECT 0 AS oid, '' AS pubname, false AS puballtables LIMIT 0;
CREATE VIEW pg_publication_rel AS SELECT 0 AS prpubid, 0 AS prrelid LIMIT 0;
CREATE VIEW pg_policy AS
  SELECT '' AS polname, 0 AS polrelid, false AS polpermissive, [0] AS polroles, '' AS polqual, '' AS polwithcheck, '' AS polcmd LIMIT 0;
CREATE VIEW pg_statistic_ext AS
  SELECT 0 AS oid, 0 AS stxrelid, 0 AS stxnamespace, '' AS stxname, [''] AS stxkind, 0 AS stxstattarget LIMIT 0;

CREATE MACRO to_regclass(wanted) AS (SELECT k.oid FROM pg_class k WHERE wanted IN (k.relname, 'public.' || k.relname));
CREATE MACRO to_regtype(wanted) AS (SELECT k.oid FROM pg_known_types k WHERE wanted IN (k.typname, k.sql_name));
CREATE MACRO format_type(wanted, modifier) AS
  (SELECT k.spelled FROM (SELECT oid AS known, sql_name AS spelled FROM pg_known_types) k WHERE k.known = wanted)
    || if(modifier > 0, '(' || (modifier - 4) // 65536 || ',' || (modifier - 4) % 65536 || ')', '');
CREATE MACRO pg_get_userbyid(id) AS 'surety';
CREATE MACRO pg_encoding_to_char(id) AS 'UTF8';
CREATE MACRO pg_get_expr(tree, id) AS tree, (tree, id, pretty) AS tree;
CREATE MACRO pg_get_statisticsobjdef_columns(id) AS NULL::text;
CREATE MACRO pg_relation_is_publishable(id) AS false;
CREATE MACRO pg_partition_ancestors(id) AS NULL::int;
CREATE MACRO pg_get_partkeydef(id) AS NULL::text;
CREATE MACRO pg_advisory_unlock_all() AS '';
CREATE MACRO pg_table_size(id) AS NULL::bigint;
CREATE MACRO pg_size_pretty(size) AS CASE WHEN size IS NOT NULL THEN error('pg_size_pretty is not supported: use format_bytes()')::text END;
CREATE MACRO pg_get_keywords() AS TABLE SELECT keyword_name AS word FROM duckdb_keywords();

-- Functions that DuckDB lacks.
CREATE MACRO pg_keywords() AS concat_ws(' ', '',
  'all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case cast char',
  'character check coalesce collate collation column concurrently constraint create cross current_catalog current_date',
  'current_role current_schema current_time current_timestamp current_user dec decimal default deferrable desc distinct do else',
  'end except exists extract false fetch float for foreign freeze from full grant greatest group grouping having ilike in',
  'initially inner inout int integer intersect interval into is isnull join json json_array json_arrayagg json_exists',
  'json_object json_objectagg json_query json_scalar json_serialize json_table json_value lateral leading least left like limit',
  'localtime localtimestamp merge_action national natural nchar none normalize not notnull null nullif numeric offset on only or',
  'order out outer overlaps overlay placing position precision primary real references returning right row select session_user',
  'setof similar smallint some substring symmetric system_user table tablesample then time timestamp to trailing treat trim true',
  'union unique user using values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists',
  'xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable',
  '');
CREATE MACRO quote_ident(word) AS if(regexp_matches(word, '^[a-z_][a-z0-9_]*$') AND NOT contains(pg_keywords(), ' ' || word || ' '),
  word, '"' || replace(word, '"', '""') || '"');
CREATE MACRO parse_ident(path) AS list_transform(regexp_extract_all(path, '"([^"]|"")*"|[^.\s]+'),
  lambda word: if(word[1] = '"', replace(word[2:-2], '""', '"'), lower(word)));
CREATE MACRO array_lower(items, dimension) AS if(len(items) > 0 AND dimension = 1, 1, NULL);
CREATE MACRO array_upper(items, dimension) AS if(dimension = 1, nullif(len(items), 0), NULL);
CREATE MACRO pg_bin(width, moment, origin) AS moment - ((moment - origin) % width + width) % width;
CREATE MACRO pg_time_like(sample, micros) AS
  if(typeof(sample) = 'TIMESTAMP', cast_to_type(make_timestamp(micros), sample), cast_to_type(make_timestamptz(micros), sample));
CREATE MACRO pg_bin_like(sample, width, moment, origin) AS
  pg_time_like(sample, pg_bin(epoch_us(width::interval), epoch_us(cast_to_type(moment, sample)), epoch_us(cast_to_type(origin, sample))));
CREATE MACRO date_bin(width, moment, origin) AS pg_bin_like(coalesce(moment, origin), width, moment, origin);

-- These hide DuckDB's own, which would silently answer otherwise than PostgreSQL. Its parser turns operators into them.
CREATE MACRO pg_divisor(b) AS CASE WHEN b::double = 0 THEN error('division by zero') ELSE b END;
CREATE MACRO "//"(a, b) AS system.main."//"(a, pg_divisor(b));
CREATE MACRO "%"(a, b) AS system.main."%"(a, pg_divisor(b));
CREATE MACRO pg_interval_over(a, b) AS a / pg_divisor(b)::double;
CREATE MACRO mod(a, b) AS a % b;
CREATE MACRO regexp_full_match(given, pattern) AS regexp_matches(given, pattern, 's');
-- In a replacement \& is the match, and a backslash that escapes nothing stays.
CREATE MACRO pg_replacement(given) AS list_aggr(list_transform(string_split(given, '\\'),
  lambda pg_part: replace(system.main.regexp_replace(pg_part, '\\([^1-9&]|$)', '\\\0', 'g'), '\&', '\0')), 'string_agg', '\\');
CREATE MACRO regexp_replace(given, pattern, other) AS system.main.regexp_replace(given, pattern, pg_replacement(other), 's'),
  (given, pattern, other, flags) AS system.main.regexp_replace(
    given, if(regexp_matches(flags, '[nm]'), '(?m)', '') || pattern, pg_replacement(other), 's' || flags);
CREATE MACRO pg_typeof(given) AS regexp_replace(replace(replace(replace(regexp_replace(lower(typeof(given)), 'decimal\(.*?\)', 'numeric'),
  'varchar', 'text'), 'double', 'double precision'), 'float', 'real'), '^(time|timestamp)(\[|$)', '\1 without time zone\2');
CREATE MACRO "~*"(given, pattern) AS regexp_matches(given, pattern, 'si');
CREATE MACRO "!~*"(given, pattern) AS NOT given ~* pattern;
CREATE MACRO "~~"(given, pattern) AS like_escape(given, pattern, '\');
CREATE MACRO "!~~"(given, pattern) AS NOT given LIKE pattern;
CREATE MACRO "~~*"(given, pattern) AS ilike_escape(given, pattern, '\');
CREATE MACRO "!~~*"(given, pattern) AS NOT given ILIKE pattern;

-- For Dialect.java. Parts of a time are decimals, so that dividing one keeps the fraction. With no part named, it is the seconds.
CREATE MACRO "extract"(part, moment) AS date_part(part, moment)::decimal(18), (moment) AS microsecond(moment) * 0.000001;
CREATE MACRO pg_date_part(part, moment) AS pg_float("extract"(part, moment)), (moment) AS pg_float("extract"(moment));

-- For Repairs.java. DuckDB works these out on the local calendar, in which an hour may come twice or not at all.
CREATE MACRO pg_elapsed(later, earlier) AS make_timestamp(epoch_us(later)) - make_timestamp(epoch_us(earlier));
CREATE MACRO pg_trunc(part, moment) AS CASE
  WHEN date_trunc(part, timestamp '2000-01-01 01:00:00') <= timestamp '2000-01-01' THEN date_trunc(part, moment)
  -- least() changes nothing, but tells PlanFilters.java that earlier results need not be read.
  ELSE least(moment, make_timestamptz(epoch_us(moment) - epoch_us(moment::timestamp) + epoch_us(date_trunc(part, moment::timestamp)))) END;

-- For Repairs.java too. Going back, DuckDB would take the hours first and the months last.
CREATE MACRO pg_months(span) AS to_months(12 * year(span) + month(span));
-- In an hour that comes twice, its sum of days stays in the first, and its cast takes the second, as PostgreSQL does.
CREATE MACRO pg_days_later(moment, span) AS if(span = interval '0 s', moment, (moment::timestamp + span)::timestamptz);
CREATE MACRO pg_later(moment, span) AS
  pg_days_later(pg_days_later(moment, pg_months(span)), to_days(day(span))) + (span - pg_months(span) - to_days(day(span)));
CREATE MACRO pg_round(x) AS if(abs(x - trunc(x)) = 0.5, 2 * round(x / 2), round(x));

-- For Constants.java. Only the outermost call is checked against agreed.txt.
CREATE MACRO pg_rounded_time(moment, places) AS coalesce(make_timestamp(round(epoch_us(moment), places - 6)::bigint), NULL);

-- For Meanings.java. DuckDB has a year 0.
CREATE MACRO pg_year(given) AS CASE WHEN given = 0 THEN error('there is no year 0') ELSE given + (given < 0)::int END;
CREATE MACRO pg_misplaces(moment, span) AS moment + span <> pg_later(moment, span);
CREATE MACRO pg_step(start, stop, step) AS CASE
  WHEN typeof(start) <> 'TIMESTAMP WITH TIME ZONE' OR try_cast(step AS interval) < interval '1 hour' THEN step
  WHEN len(list_filter(generate_series(try_cast(start AS timestamptz), try_cast(stop AS timestamptz), try_cast(step AS interval)),
    lambda pg_at: pg_misplaces(pg_at, try_cast(step AS interval)))) > 0
  THEN error('this series steps into a change of the clocks: make it of timestamps, and cast each to timestamptz') ELSE step END;
-- Within an hour that the clocks skip or repeat, a frame's edge would also go back, which PostgreSQL's never does.
CREATE MACRO pg_misframes(moment, span) AS pg_misplaces(moment, span) OR (span = date_trunc('day', span)
  AND minute(moment) > 0 AND ((moment + span)::timestamp <> moment::timestamp + span OR moment::timestamp::timestamptz <> moment));
CREATE MACRO pg_frame_key(given, span) AS CASE
  WHEN typeof(given) = 'TIMESTAMP WITH TIME ZONE' AND pg_misframes(try_cast(given AS timestamptz), span)
  THEN error('this frame ends in a change of the clocks: give it in hours, or order by a timestamp') ELSE given END;
CREATE MACRO pg_any(truths) AS list_contains(truths, true) OR (list_count(truths) < len(truths) AND NULL);

-- For Spelling.java.
CREATE MACRO pg_interval_text(x) AS regexp_replace(
  regexp_replace(replace(x::text, 'month', 'mon'), '-1 (year|mon|day)\b', '\&s', 'g'), '(-\d+ \w+ )(\d)', '\1+\2', 'g');
CREATE MACRO pg_iso_time(x) AS regexp_replace(regexp_replace(x::text, ' ', 'T'), '[-+]\d\d$', '\&:00');
CREATE MACRO pg_enclosed(opening, items, closing) AS
  opening || list_transform([items], lambda pg_items: array_to_string(pg_items, ','))[1] || closing;
CREATE MACRO pg_item_text(x) AS
  coalesce(if(regexp_matches(x, '(?i)^(null)?$|[\s\v{},"\\]'), '"' || regexp_replace(x, '["\\]', '\\\&', 'g') || '"', x), 'NULL');
CREATE MACRO pg_field_text(x) AS
  coalesce(if(regexp_matches(x, '^$|[\s\v(),"\\]'), '"' || regexp_replace(x, '["\\]', '\&\&', 'g') || '"', x), '');
