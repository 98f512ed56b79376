# The dashboard hid trouble, or showed the wrong task (B94, B26)

**Found by** an independent test of the dashboard in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| A webhook failed for five minutes, and nothing showed. | No script read the status's `webhooks`. | A failing one is among the problems at the top. |
| `#task=nosuch`, or a deleted task, showed the first task's rows. | One fallback served both for no name and for an unknown one. | A message, and no panels. |
| A page that stayed open through a restore charted the lost cluster's results. | Results were cached by the task's id, which a restore keeps. | They go by the cluster's id too. |
| After a restore, the table of contracts said "exact" in green. | The status did not count results with a `gap`. | `recent.with_gap`, which the table shows. |
| In a hold, rows 52 s old looked live, and a withheld home read as one that does not exist. | The rows' panel ignored the task's lag and `complete`. | It says how far behind the rows are, and that a missing row may be withheld. |

**Tests.** The last three of `browser-tests/new-task.test.js`, the end of `outage.test.js`, and `RestoredGraphTest.theStatusCountsTheRecentResultsThatHaveAGap`. No browser test restores a cluster, so the table's line for a gap has none.
