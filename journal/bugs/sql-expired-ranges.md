# Queries reached into expired results with no error (B41)

An independent test of the SQL port found ten shapes of query that gave short answers where `72000` was due: joins on time, comparisons of rows, `NOT`, `FILTER`, and other spellings of `max(window_end)`.

**Cause.** `PlanFilters` took each condition that it did not know, and each join with a task, for "all that is retained".

**Fix.** The default is reversed. A condition on `window_end` that is not understood needs every result or a plain start, unless it goes only by what recurs, such as the hour.
Refusing all ten shapes would have broken the same queries over retained ranges, so they are now understood. `Times` follows the other side of a comparison down the plan, through joins, subqueries and added intervals, to the times that it can take. Those must be retained.
They never narrow what is read, so a mistake there cannot drop a retained row. `max(window_end)` is that of the last result with rows.

**Cost.** Once results have expired, a few queries need a start that did not: those that go back from a time that only the run finds, such as each home's own last result, and those that match `window_end` as text.
A `max(window_end)` reads the task once more if its newest result is empty. An added month counts as 31 days, and a day as 24 hours.

Most of those refusals were [lifted later](sql-ranges-that-were-refused.md).

**Test.** `ExpiredResultsTest` asks each shape within the retained range and past it. 26 of its cases failed before.
