# One value was rounded two ways in one query

**Found by** an independent test of the clients, before any release had [the repairs](sql-against-postgresql.md).

**How it showed.** `round` of a float's 2.5 was 2 in a select list, but 3 in a join's condition, a correlated subquery, a simple `CASE`, a window that is used twice, or a numbered group after a `*`. So a join lost rows.
Four kinds of text were wrong where 0.3.0's was right: `2.00000 readings`, `101 W` for `101.0 W`, and `1.0` from `concat_ws` and `array_to_string`. A cast under `GROUP BY 1` was refused.

**Causes and fixes.**
- `Doubles` gave up at a join's terms and at an outer query's columns. It now follows both.
- The parser copies some terms with their place, and only the first copy was repaired.
- A numbered group has the number's place, so its cast was taken for DuckDB's. Past a `*` the number does not tell the call, which now goes by its first operand.
- Every `sum` was widened where decimals meet. Now those that the plan shows to be of other types are not.
- A double that is rounded to some places is a numeric in PostgreSQL, so its text now shows them all.

**Wrong guesses.** An operand's place was to tell every call, but a plan's columns have none, so they go by name. Going by the operand alone repaired `v / 2` for `v / 2.0` beside it, so two such calls past a `*` now get no repair. A macro with an overload for whole sums took decimals too, and rounded them.

**Test.** Eighteen lines of `agreement.sql`, of which 15 were seen to fail before, and more that guard against the repairs.
