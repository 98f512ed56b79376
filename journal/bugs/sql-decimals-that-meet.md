# The SQL port rounded decimals where they met (B40)

An independent test with real clients found that `COALESCE(solar, grid)` gave 2.0 for 2.049, as did `CASE`, `UNION` and `GREATEST`. So did `IN (subquery)`, arrays and `lag`'s default.

**Cause.** Where two decimals need over 38 digits together, DuckDB keeps the whole digits and drops places. A task's sum was declared with 38 digits, so it always did.

**Fix.** Such a column now has 19 digits, all that a long has. That cures the script but not the bug: DuckDB's own `sum` has 38 digits, and products soon do.
So `Repairs` looks in the plan for casts that DuckDB added and that lose places. If there is one, it adds a zero with that many places to each sum and each term that is too wide, and plans again. If places would still be lost, the query is refused.

Not taken: a macro in place of `sum`, which cannot have `FILTER` or `OVER`; and casting the neighbors of the rounded term, which needs a case for every construct and cannot reach `SELECT *`.

**Cost.** Each query is planned twice more. In a repaired query, other sums may show more trailing zeros than in PostgreSQL.

**Test.** `RepairsTest.decimalsThatMeetKeepTheirPlaces`: 9 of its 10 cases failed before.
