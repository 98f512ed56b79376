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

## The smaller ones of the same test

| how it showed | fix |
| --- | --- |
| A null looked like the text `null`, runs of spaces collapsed, and 0.0000001 was `1e-7`. | A null is in grey italics, and cells keep their spaces and digits. |
| A query that had failed once was "failing" for a minute, with no cause. | It is "recovered". The node already says "failing" while the newest result has failed. |
| Missing nodes came last, under 17 lines about elections. | They come first. |
| A hold's cause had UTC beside local time. | It goes through the same conversion as other causes. |

Three tests of `figures.test.js` failed before. A task that is declared again still shows its namesake's record until the next fetch, within 10 s.
