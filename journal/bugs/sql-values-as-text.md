# Floats, arrays, JSON and series differed from PostgreSQL's

**Found by** the comparison of [the port with PostgreSQL](sql-against-postgresql.md), which left thirteen differences marked. About 180 more hand-written terms, put to PostgreSQL 18 and to the port, showed some thirty more.
The worst: `n / nullif(m, 0.0)` truncated, a date `AT TIME ZONE` went the wrong way, `count(b)` and `b IS NULL` missed an outer join's nulls, `0x10` was 0, and `(window_end, home) IN (('...Z', 1))` compared times as text.

**Cause.** As before, DuckDB shares PostgreSQL's names and not their meanings. Text was mended call by call, for three types.

**Not taken: a list of allowed functions.** Nearly every difference was in a function that any such list would have, with other types or in another place. The manual also allows DuckDB's own functions.

**Fix.** `Spelling` makes text or JSON of any type from that of its parts. `Floats` replaces the arithmetic of doubles with Java functions that fail where PostgreSQL does. `RowComparisons` takes `IN` and `BETWEEN` too.
`Cells` writes exponents, bytes, years BC and infinite times as PostgreSQL does. Refused, with the reason: hexadecimal and bit constants, a cast to an interval's fields, dates that start with a month, `\b` in a pattern, and a null test of a whole row.

**A bug of the repairs.** A macro's terms keep their places in its definition, so one could be taken for a call at that place in the query. The query is now planned behind 32 KiB of spaces. This was found by reading a plan.

**What failed.**
- `IN` as an `OR` of comparisons timed out on 3,000 rows, which had taken 3.8 s. DuckDB's own answer is now kept unless it should be null: 3.9 s.
- With the division in Java, `home <> 0 AND load / home > 1` divided by zero. DuckDB reorders conditions while it runs, unless it knows that one can fail, and it does not know that of a Java function. Such calls now hold a term that it does know.
- `withNullInNullOut` still passes nulls to a Java function.
- `make_timestamptz` already counted years BC as PostgreSQL does, though `make_date` did not.

**Cost.** A query with arithmetic on doubles is spelt and planned again, and calls into Java for it. That was not timed.

**Tests.** About 130 new lines of `agreement.sql`. Those under "Values as text" differed before, and the rest guard against the repairs. `RepairsTest.aFloatOutOfRangeIsAnError`.

**Still open.** `OpenDifferencesTest`: a `sum` that overflows, `-0`, `real` in comparisons and sums, `1e-1` as a double, the padding of `char(n)`, numbers read from JSON, the longest of a pattern's alternatives, `substring` by a pattern of digits, `USING` over two types, a constant null array, and nested arrays.

[Some of these rules were narrowed later](sql-repairs-that-broke-queries.md).
