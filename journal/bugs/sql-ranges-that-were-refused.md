# Queries of retained results were told that they had expired

A review of [the fix for expired ranges](sql-expired-ranges.md) found queries that 0.3.0 answered rightly and that now got `72000`.
To size it, 198 time filters, in the styles of Grafana, Metabase, Superset and hand-written SQL, were put to 0.3.0, the new code and PostgreSQL 18, each reaching 3 and 50 days back where 40 were kept.
Of the first 174, 39 were wrongly refused, such as `now() - window_end < interval '3 days'` and "the last days of one home". None of the three tools' own filters was. Nine still gave a short answer with no error.

**Cause.** Whatever the plan did not show plainly counted as reaching back for ever. The short answers came mostly from DuckDB sharing equal subplans, which hid a `max`.

**Options.** Teaching `PlanFilters` each function's inverse needs a table that is never whole, and a day's slack for `date_trunc`, which refuses a day's query where a day is kept.
Testing only the oldest retained row misses equalities and sparse tasks.

**Fix.** A query whose range is unclear, of a task that has lost results, is run before it is judged. Its answer is held back in any case.
`Picks` notes the earliest times that its `max` calls and limited subqueries gave. `Trials` has DuckDB work the unclear condition out on a grid of times, and closes in on the first second that passes. Other queries take neither step. Subplans are no longer shared.

**Cost.** Such a query is refused only after it has run. Equal subqueries each read their rows. Picks go by type, so an unrelated older `max` can still refuse a query.

**Still open.** A condition that is not a comparison, and passes both lately and in a short stretch long ago, can slip through the grid. Going back from a row that `rank` or `row_number` picks is taken for "all that is retained".
Text that a subquery makes of a time is still refused, though 0.3.0 answered. The last two were [mended later](sql-ranked-rows.md).

**Test.** `ExpiredResultsTest`, of which 30 cases failed before.
