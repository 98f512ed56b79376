# More silent differences from PostgreSQL (B45, J23)

An independent test of the SQL port found eight queries that got another answer than PostgreSQL's, with no error. The cause is that DuckDB shares their names and not their meanings, and that nothing compared the two after [one reading](../decisions/postgresql-second-reading.md).

**The check.** `AgreementTest` starts a real PostgreSQL. It takes every function, aggregate and operator whose name both have from their catalogs, and calls each with seeded values of twelve types. It also compares casts, written queries, and random ones with parameters.
Before the fix, five of its six tests failed. They showed seven of the eight, and about twenty more kinds. They also showed that the first repair of `date_trunc` broke a `GROUP BY` that spelled a column with its table's name.

**Fix.** `Meanings` rewrites in the parsed query what differs for all types, and `Repairs` what differs for some. Six of the eight now get PostgreSQL's answer. A zone's abbreviation in a constant and `format` with `%` are refused. So is `regexp_matches`, which was a test where PostgreSQL's gives rows.
`corr`, `regr_slope`, `sign`, `to_hex`, several array functions and the text of intervals and arrays were mended too.

**Halves.** PostgreSQL rounds a float to even and a numeric away from zero. Here an `avg` is a double, so either rule is wrong for some query: `avg(x)::int` of 2 and 3 gave 2. `Doubles` follows each double down the plan to tell which it stands for, and leaves it alone if it cannot.
With it came comparisons of rows with nulls, `ANY` of a null array, the text of floats and intervals, `date_trunc` of a date, and intervals of mixed units that go back. A row as one value came out as `{=a b}`, and is refused.

**A bug of the repairs.** The rows to read were picked from the query as written, and the repaired one was run. Where a repair changed a constant, as it does `date_trunc('hour', now())` in the autumn's repeated hour, too few were read. It was found by reading, and both now use the repaired query.

**Wrong guesses.** Leaving `age` out, which depends on the date, moved every later seeded draw, and showed five more functions that differed. So sixteen draws a function are a sample, and no proof. One run with another seed and three times the draws showed three new kinds, of which `interval + timestamptz` was mended.
Printing a float's `-0` was taken back, since a numeric quotient then printed it too. Negating an interval and adding it does not help: DuckDB goes back hours first either way.

**Still open.** Most of the known ones were [mended later](sql-values-as-text.md). The `avg` of intervals differs by up to some milliseconds, where it is PostgreSQL that rounds.
Functions are not refused by default: those with other argument types are allowed without having been compared.
