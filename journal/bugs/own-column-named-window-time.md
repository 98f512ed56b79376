# A task's own `window_time` was lost to its readers

**Found by** an independent test of query graphs, as a lead.

**Cause.** Readers of a task get `window_end` and `window_time`, and any column of those names was dropped to make room, even `MAX(ts) AS window_time`. So `SELECT *` silently had another value there.

**Fix.** Such a column gets a `_`, as on the SQL port, unless it is that very time. Letting it keep its name would break `DESCRIPTOR(window_time)` and `USING (window_end)` over that task, which work today.

**Cost.** A `SELECT *` of such a task gains a column when it is added again.

**Test.** `NamesTest.aTasksOwnColumnIsNotLostToATime`.
