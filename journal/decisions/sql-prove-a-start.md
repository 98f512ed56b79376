# The SQL port proves a start, or asks for one

**Problem.** Once results had expired, a query that reached back too far got a short answer and no error. The port inferred how far each shape of query reached, with marks in the running query and trials afterwards. That grew to 2,190 lines in twelve classes, and each round of tests found more shapes: a subscript of `array_agg`, `arg_max` over groups, a join of two ranks, an order by position.

**Options.**
- Another rule for each shape. Four rounds of that had not converged.
- Demand a start of every query. `SELECT * FROM task LIMIT 10` would fail after a task's first hour.
- Never refuse. A dashboard of a week would silently show an hour.
- **Chosen:** accept only what can be proved, and three forms that plainly ask for what is there. The schema `retained` is the way out.

**The proof.** DuckDB's optimized plan equals the query. If each scan in it is under a filter that no expired second passes, no step above can tell that anything expired. So the steps above need no rules at all.

- A comparison through rising functions is solved by DuckDB, in three passes over ever finer grids. The last goes two hours further back for each step that may use a time zone, since local time falls in autumn. That gives a number, which also narrows what is read.
- A scalar subquery is run first only if its own value is the same over all history: it has a start, or it gives the newest `window_end`. The design also allowed any plain form there. But `window_end >= (SELECT min(window_end) ... WHERE alarm)` would then have been a start that moves with expiry.

**Narrower than designed.** A task's own time columns, such as `window_start`, count as time. Only an inner join is plain, since a left one shows nulls for what has expired. Groups of a computed time may only be listed, and a `UNION` may not be grouped by time.

**Wrong guess.** Filters were expected directly on their scans. DuckDB keeps one that might fail above the view's projection, so at first no cast or arithmetic gave a start.

**Cost.** Of the 64 queries with no start that were answered, 55 now need `retained` or a start. So do 133 of the 151 that stayed within the retained range. Each gives its old answer under `retained`.

**Limits.** A plain form is of what is retained: its oldest day may be partial, and a key whose rows have all expired is absent. One history has a home that never reported, and its twin has one whose results expired. The port cannot tell them apart, so the manual says so. A column that merely rises with time, such as a counter, is a value.

**Check.** `ExpiryComparisonTest` puts random queries to a task that has lost results and to one that has not. Against 0.3.1, 12 of the first 240 were answered wrongly.
