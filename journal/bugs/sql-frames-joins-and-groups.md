# Frames, joins and groups reached expired results with no error

**Found by** independent tests of the clients, and left open by [two](sql-ranked-rows.md) [attempts](sql-repairs-that-broke-queries.md).

**How it showed.** A minute's alarms, joined to a task that keeps ten seconds, summed to 11 for 60. A frame of `ROWS` or of epoch seconds, `sum((window_end > t)::int)` and a join grouped by a condition were short too. The search added `lag`, `PARTITION BY` a day, and the latest day of a `GROUP BY`.

**Cause.** Only conditions defaulted to doubt. Frames, joins and aggregates each had a list of shapes that ask for a range, and the rest passed for "all that is retained".

**Fix.** One rule for each, in place of those lists.
- `Groups`: every condition on the time that gets into an aggregate asks for its range, by whatever way. Whether rows are "chosen already" is told for the column, and no longer for the whole plan.
- `Reaches`: a frame with an earlier edge is in doubt. `Trials` solves one of values. For one of rows, `Frames` has the run note where there was no row at the edge.
- `Matches`: a join is in doubt unless a task's `window_end` meets only its own. `Compared` has the run note the times of each compared column. The marks show in a plan, so this evidence goes by column and not by type. It also lets `ANY(array(...))` and a recursive series be answered again, as in 0.3.0.

**Where a start comes from.** With none, the oldest rows have nothing before them whatever is retained, so only the latest must. Rows that a value picks have a start: the first of them. Rows that a key picks have none.

**Two histories that look alike.** A key's `lag`, used from some time on, finds no row. The key may be new, or its last row may have expired. The port refuses, and the error asks for a start, which goes inside the subquery.

**Not taken.** Running the query again over made-up older rows needs no knowledge of shapes. But it takes three runs, and cannot tell `ROWS 95 PRECEDING` from `count(*)`, since both change.

**What failed.** Of 73 queries put to this code, to 0.3.0 and to PostgreSQL, the first version refused over a dozen that it should have answered.
- Asking only for a join's latest row passed the marked tests, and would have missed the tester's alarms.
- A range asked of a join went to both sides, so `WHERE home IN (SELECT home FROM brief)` refused a query of another task.
- A time is noted where DuckDB compares it, which may be before a filter or another join. So a stated start overrides it, and so does a step that keeps the latest rows.
- The marked copy of an `ORDER BY` name read the table's column where `* REPLACE` had given the name to another. Such an order gets no mark.
- A start like `window_end::timestamp > t` did not cut a frame above it.

**A further test of the clients** found six short answers in the code before this. They needed more:
- A filter on a window function chooses rows only if it keeps first ranks, equates two columns or tests for null.
- A condition on a group's `max(window_end)` asks for its range. So `HAVING max(window_end) < t`, which lost keys that had expired whole, is refused.
- The run notes the times that `ORDER BY ... DESC LIMIT n` keeps. An aggregate over fewer than n such rows is refused. In a listing, a `lag` of one row is left alone, since its null shows.

**An independent test of this fix** found both refusals and short answers.
- Frames were told apart by the type of their order, so one's cut was blamed on another. A plan now has each one's number.
- A partition by day asked for the whole day, even for a `lag` or the last row. A frame that a `LIMIT` had cut was blamed on expiry.
- A label or `IS NOT NULL` counted as a value that picks rows, and `>= (SELECT min(window_end) ...)` as no start.
- Any descending `LIMIT` was taken to keep only the latest row, and a rank by value to pick no times.

**Still open.** Above a join or a group, `DISTINCT ON` of each key's latest row is not checked for each key. A condition on values of both sides of a join gives no start. Rows picked by `row_number() <= n` are added up though fewer are retained. `ExpiredResultsTest` marks the first and the last. That test also saw, once each, a short `OFFSET`, `nth_value`, and `lag` in an order that begins with a key.

**Cost.** Such a query, of a task that has lost results, is planned once more and calls Java for each compared value. A moving window longer than `retain` is now refused, and so is going back from rows that a value picks if the first of them is too old.

**Test.** `ExpiredResultsTest`: its four marked tests pass, among about 100 new cases. Before the fix, 51 of them were not refused, and 4 were not answered rightly.

A second independent test found more: a frame whose order is a bucket of time reads earlier peers, `IS NOT NULL` can pick a join's rows, and a `GROUP BY` with no sum loses keys above a `LIMIT`. Six of its nine queries had been refused before the first tester's wrong refusals were mended. Each repair of one side has so far opened the other, since the check infers from a plan what the user meant. `theEarlierPeersOfAFrameMustBeRetained` is marked.
