# `globals` was empty after a further join (B87)

An independent test of SQL and the dataflow compared homes with the fleet's median, and then joined a table. The rows were right, but `globals` was `{}`.

**Cause.** What comes before such a join is an inner task. Only its rows reach the task that users see.

**Options.** Taking the value from the rows needs no new format, but gives null whenever no row passes. Reading the inner task's globals with each result would keep those as long as the task's own, and in backups.

**Fix.** The planner lists an inner task's globals in its reader's plan. That task's root already reads each inner result for its label, and now copies their values into its own header, as a fifth kind of input note.

**Cost.** Such a task's headers all differ, so it catches up by one commit for each result, where it took a run at once. On three nodes that shared three cores, 3,000 results took 11.7 and 12.5 s, against 8.8 and 6.9 s.
A task that 0.3.0 stored keeps its plan, and so its empty `globals`, until it is added again.

**Globals that are counted from rows**, such as a distinct count or the mean of the homes' medians, were at first left out, since only readers of those rows know them. But an inner task with such a summary already has its gather run before each result, to report failures. That now reports the values too, and the inner root notes them in its header, where the reader's root finds them.
A one-row inner task for each was the plan. It would count the rows twice, and a root would still have to read a row. This way needs no new stored format, and stored plans stay as they are. Such an inner task also catches up by one commit for each result, and gathers even for a summary that nothing reads, as the query without the join does. On three nodes, 2,950 results equalled that query's.
A summary at the reader over the joined rows was considered and not built. It would be null whenever no row gets through the join, and the task's rows could no longer be shared out.
An unread global that divides by zero [no longer fails such a query](unread-aggregates-of-joins.md).

**Test.** `JoinedGlobalsTest` compares with the query that has no further join, through restarts, and with no rows.
