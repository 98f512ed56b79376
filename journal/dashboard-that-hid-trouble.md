# The dashboard hid trouble, or showed the wrong task (B94, B26)

**Found by** an independent test of the dashboard in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| A webhook failed for five minutes, and nothing showed. | No script read the status's `webhooks`. | A failing one is among the problems at the top. |
| `#task=nosuch`, or a deleted task, showed the first task's rows. | One fallback served both for no name and for an unknown one. | A message, and no panels. |
| A page that stayed open through a restore charted the lost cluster's results. | Results were cached by the task's id, which a restore keeps. | They go by the cluster's id too. |

**Tests.** The last three of `browser-tests/new-task.test.js`.

**Still open, with no test.** The table of contracts shows no `gap`, since the status has none. The rows of a task that waits in a hold look live.
