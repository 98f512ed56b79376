# The dashboard showed a deleted task under a new one's name

An independent test of the dashboard deleted a task and its stream, declared both again with `SUM` in place of `MIN`, and replayed the same times. The rows said 60. The chart went on saying 10, labelled exact, and the new task had "93% kept in the last week" before its first result.

The page kept its chart by name and first slide, and a replay repeats both. The status now gives each task's `id`, and everything that the page keeps goes by that.

The record is kept by name on purpose, since it must outlive a deletion. I thought of renaming the old account when a new task takes its name, but replicas that replay the log across an upgrade would then have disagreed. So the record stays, and the share beside a task uses the task's own totals whenever the record has counted more than those.

Two smaller finds of that test went with it. A sorting column that the new task lacks is dropped, and a record that cannot be fetched says so and no longer keeps its last green figure.

**Tests.** `browser-tests/new-task.test.js`; all three failed before. Its first form passed on the old code: I had cut only the page's calls to `/v1`, so it moved to another node and reloaded. **Cost.** None.

Left as docs/monitoring.md says: a node that dies takes its unreported refusals with it, and a deleted task's last two seconds may go uncounted. Neither touches a verdict or a result.
