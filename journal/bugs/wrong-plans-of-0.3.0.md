# Wrong plans of 0.3.0

A running task keeps its plan, so fixing the planner does nothing for a task that lacks an [unread INTEGRAL](rows-of-an-unread-integral.md), divides a [joined key](the-type-of-a-joined-key.md) wrongly, or reads a [namesake](a-task-and-its-namesake.md).

| option | why not |
| --- | --- |
| Mend the plan in place | Its derived streams lack the columns, and its blocks the history, that the right plan reads. |
| Delete the task and add it again | That drops its results and webhooks unasked. |
| `TaskStop.forGood` | It hides past results too, and tasks that read it take no notice. |

So plans have version 3, and the upgrade writes a `fault` into a wrong one. Its further results fail with that cause, which reaches every kind of reader as any failure does. Being in the plan, it is in backups too. It travels in each slide's globals, so such a task no longer passes empty slides in one step.

`PlanReview` plans the query again, and compares only the marks of the three faults, since sound plans may differ in shape. It errs towards failing: a query that spelled `Peak` as `peak` before there was a `peak` is failed too.

Rows are published as changes. A sound plan whose state was wrong, through a [shared index](filters-that-print-alike.md) or a [hidden failure](a-count-of-zero.md), would send right changes to readers with wrong rows. `restatedAfter` makes the first result after the upgrade a base, with no changes beside it.

**Test.** `EdgeGraphsTest.storedPlansFailAloudOnlyIfTheyAreWrong` runs plans that the released 0.3.0 compiled. Restating and old checkpoints have no test here yet. They were tried once on three real nodes: 0.3.0 had 98 of 100 outlier results wrong, and after the upgrade all 30 were right, for a reader from before it and one from after. A hidden division by zero failed its reader from the first new result.

## It failed a sound task

An independent test of the upgrade had two `INTEGRAL`s with one interval, and read one. Both keep the same rows, yet the task failed, since the review counted aggregates. It now counts the different ways in which they keep rows: by gap, filter, and any value that may be missing. `PlanReviewTest` shows it. An unread one that keeps only fewer rows is still taken for a fault.

## It failed another

An independent test of the fixes used a WITH name with an `INTEGRAL` twice, and joined a further global between the uses. Since inner tasks [pass on their globals](globals-after-a-join.md), the second use has one more, and so is a second inner task, where 0.3.0 shares one. The review took the extra `INTEGRAL` for a lost one.
It now plans inner tasks with no globals to pass on, as all plans under review have them. Comparing without duplicates would have hidden a real loss. A new task of this shape still runs both inner tasks. `PlanReviewTest` shows it.
