# `globals` was empty after a further join (B87)

An independent test of SQL and the dataflow compared homes with the fleet's median, and then joined a table. The rows were right, but `globals` was `{}`.

**Cause.** What comes before such a join is an inner task. Only its rows reach the task that users see.

**Options.** Taking the value from the rows needs no new format, but gives null whenever no row passes. Reading the inner task's globals with each result would keep those as long as the task's own, and in backups.

**Fix.** The planner lists an inner task's globals in its reader's plan. That task's root already reads each inner result for its label, and now copies their values into its own header, as a fifth kind of input note.

**Cost.** Such a task's headers all differ, so it catches up by one commit for each result, where it took a run at once. On three nodes that shared three cores, 3,000 results took 11.7 and 12.5 s, against 8.8 and 6.9 s.
A task that 0.3.0 stored keeps its plan, and so its empty `globals`, until it is added again.

**Still open.** An aggregate of aggregated rows, such as the mean of the homes' medians, is known only to readers of those rows, so it is still left out. `NamesTest` marks it, and a global `COUNT(DISTINCT)` over readings, which an independent test of this fix found missing. That is counted from rows too, as is any global that value counts cannot answer. The root would have to read all of an inner task's rows, which was not tried.
A summary at the reader over the joined rows was considered and not built. It would be null whenever no row gets through the join, and the task's rows could no longer be shared out.
An unread global that divides by zero [no longer fails such a query](unread-aggregates-of-joins.md).

**Test.** `JoinedGlobalsTest` compares with the query that has no further join, through restarts, and with no rows.
