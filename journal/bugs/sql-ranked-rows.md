# A ranked row reached expired results, and a time as text was refused

**Found by** the review of [the ranges that were refused](sql-ranges-that-were-refused.md).

**How it showed.** `WHERE r = 1 AND window_end > t - interval '95 s'`, with `r` from `rank` or `row_number`, gave a short answer. `window_end::text = (SELECT max(window_end)::text ...)` got `72000`, though 0.3.0 answered it.

**Cause.** A filter on a rank was not known to pick rows. `Formula` followed only columns that it could make of a number of seconds.

**Fix.** `Ranks` finds filters that keep the first ranks, and `Picks` notes the times in those rows, as for a `LIMIT`. So it does for a subquery with one value. Ranks that start anew for each time pick nothing.
`Formula` follows text through joins and subqueries, and a picked text stands for itself.

**What failed.**
- Noting at the filter counted `window_end - interval` twice, and missed a cast time. DuckDB moves the filter under the subquery's columns, so it is their step that picks.
- DuckDB turns a filter on `row_number` into an aggregate. Turning that off would cost memory, so only the plan that is read has `rank` in its place.
- A picked row with a null ended the query with a `NullPointerException`, as it did under `LIMIT` before.

**Test.** 23 more shapes in `ExpiredResultsTest`, with counts from PostgreSQL.

**Three more shapes.** An independent test of the clients got 11 for 60 from a moving sum whose `RANGE` went back past what is retained, from a `CASE` on the time in `GROUP BY`, and from one in a subquery under a sum.
`PlanFilters` now looks at frames and groups, and follows an aggregate's columns down. A `CASE` that is only listed still asks for nothing. The first attempt took the check for a divisor of 0 for such a `CASE`, and refused `sum(load / extract(epoch from window_end))`.
So groups such as "last day" and "older" are now refused if less than a day is kept.

**Still open.** That test also joined a task to one that keeps more, with no start. Refusing that would refuse every unbounded join of two such tasks, which 0.3.0 answers with the times that both have. A frame of `ROWS`, and `lag`, stop at the oldest retained row.
A joined row that a value picks, as in `load = (SELECT max(load) ...)`, is taken for any retained row. The plan does not tell it from a filter that most rows pass. `ExpiredResultsTest` marks both joins and the frame.

[Some of these rules were narrowed later](sql-repairs-that-broke-queries.md).
