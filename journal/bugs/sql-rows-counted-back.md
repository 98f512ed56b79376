# Rows that were counted back reached expired results with no error

**Found by** independent tests of the clients, and left open by [the last repair](sql-frames-joins-and-groups.md).

**How it showed.** A sum over `row_number() <= 95` added up 90 rows. `OFFSET 95` and `nth_value` gave nothing. Frames in the order of a key or a bucket, a group or join under `DISTINCT ON`, and a join's `IS NOT NULL` or `OR` were short too.

**The judge came first.** `ExpiryComparisonTest` stacks a random scan or join, group, frames and choice of rows. It puts each query to a task that has lost results and to one that has not. The answers must be equal, or the first refused. A query that stays near the newest result, or reads from a retained start, must be answered. Of its 480 queries, 57 were short and 2 wrongly refused. Now none is.

**Cause.** Each way to take rows by their place had its own check, or none. And a step did not tell those under it how far back it had gone, so two that were each checked could be short together.

**Fix.**
- `Latest` is one rule for `LIMIT`, `OFFSET`, `DISTINCT ON`, `first_value`, `nth_value` and conditions on a rank. Such a step is refused unless the run shows that each key had the rows that it takes (`Kept`). A place that cannot be read from the plan counts as too far. The earliest row taken is the start of the steps below.
- A frame that counts rows notes the time at its edge, which is such a start too. Keys that come before the time in its order count as partitions.
- A join takes its start from those steps. An `OR` picks rows if one side's values alone can pass it. `IS NOT NULL` does if the rows begin later than their task's.

**Not taken.** Refusing every query that has no start would need no such rules. But the manual of 0.3.0 makes a table of the retained results, and 0.3.0 answers "each home's last five" rightly. So the default is reversed only for these steps, and the code grew.

**What failed.** Of 95 written queries put to the code before and after, the first version broke nine, of which four were mended. Rows were counted before a `DISTINCT`, and not at all for a `UNION`, `GROUP BY ALL` could not take the mark, and a join's mark was taken for the order's. Equal subqueries shared a mark, so their rows counted twice.
Two of the five marked tests never declared the task `older`, so they had failed for that reason too.

**Cost**, once a task has lost results, and only with no start.
- A page of a latest-first listing that begins past the last row is refused, where it was empty. A page that only ends early is answered.
- A sum of each key's last n is refused if any key has fewer, since a new key looks like one whose rows have expired.
- Some queries are refused that were answered rightly: a computed rank like `r - 1 < 5` where DuckDB does not fold it, an offset or a counted limit from a subquery, and an offset with `ORDER BY ALL` or in groups ordered by text.
- A sum over ranks of half a million rows took 2.7 s for 1.3 to 2.1 s, in two runs each on a busy machine.

On three real nodes, seven queries that had been short were refused.

**Still open**, and marked in `ExpiredResultsTest`: a subscript of an ordered `array_agg`, `arg_max` over groups, a `LIMIT` in a subquery that is correlated by time, a join of two ranks, and a key that an inner join under `DISTINCT ON` loses whole. The judge makes none of these.
