# More silent differences from PostgreSQL (B45, J23)

An independent test of the SQL port found eight queries that got another answer than PostgreSQL's, with no error. The cause is that DuckDB shares their names and not their meanings, and that nothing compared the two after [one reading](postgresql-second-reading.md).

**The check.** `AgreementTest` starts a real PostgreSQL. It takes every function, aggregate and operator whose name both have from their catalogs, and calls each with seeded values of twelve types. It also compares casts, written queries, and random ones with parameters.
Before the fix, five of its six tests failed. They showed seven of the eight, and about twenty more kinds. They also showed that the first repair of `date_trunc` broke a `GROUP BY` that spelled a column with its table's name.

**Fix.** `Meanings` rewrites in the parsed query what differs for all types, and `Repairs` what differs for some. Six of the eight now get PostgreSQL's answer. A zone's abbreviation in a constant and `format` with `%` are refused. So is `regexp_matches`, which was a test where PostgreSQL's gives rows.
`corr`, `regr_slope`, `sign`, `to_hex`, several array functions and the text of intervals and arrays were mended too.

**Still open.** `OpenDifferencesTest` has fifteen, marked as expected to fail. The likeliest to matter is the rounding of exact halves. PostgreSQL rounds a double to even and a numeric away from zero, and here an `avg` is a double, so either rule is wrong for some query. A fix must track which doubles stand for numerics.
A float's overflow was not looked at again. Functions are not yet refused by default: those with other argument types are allowed without having been compared.
