# Retesting the cures, and random graphs on real nodes

Someone who wrote none of the cures ran the known bugs of `72fe113e` again, with small loads on two shared cores. K numbers are those of the list that was made for that release.
Each was run once. The list's own scripts ran at `53330b7e`, but for K43's at `2d4a1616`. All the rest ran at `37dd63ee`.

## The known bugs

"Test" is the one that was marked for that bug, or [its replacement](tests-that-the-cures-changed.md). A dash means that no script was run on real processes: the list names none.

| K | bug | test | real processes |
| --- | --- | --- | --- |
| 1 | A held-up send counts after `future` | passes | passes |
| 2, 3 | Resends and stamps under `time: arrival` | pass | - |
| 4-6, 20 | Backlogs that are not held, and a thin second that is | pass | - |
| 7, 18, 21, 25 | Replays | pass | - |
| 8 | The repeated hour | passes | An older script passes. [A swapped pair](../decisions/doubts-in-text.md#two-rows-out-of-order) was misplaced, and is partly mended. |
| 9 | Stray quotes | passes | An older script passes. |
| 10 | `1.500` | passes | An older script passes. [Another column](../decisions/doubts-in-text.md#marks) could settle it wrongly; mended. |
| 11 | `CAT` | passes | - |
| 12 | A removal after a missed move | passes | - |
| 13 | A failed `remove` | passes | An older script passes. |
| 14-17 | Unnoticed restores | pass | - |
| 19, 22-24, 27 | Cold start, full holds, small nodes, slow callbacks, crash loops | pass | - |
| 26 | First-release plans overflow | passes, as a failure that is loud | - |
| 28 | An array's item is not read | passes | - |
| 29 | Kafka: a renamed topic | | passes. So do two topics renamed to one, on two tasks, through cooperative rebalances, a pause and restarts in an outage. |
| 30 | Kafka: a schema's default | | passes. [Two other ways](../bugs/what-connect-does-unasked.md) failed; mended. |
| 31 | Kafka: letters expire | | passes, also behind a converter and transforms |
| 32 | Kafka: a deleted topic | | passes. So do a named topic that has `future` records, and one that is made again. |
| 33 | A non-blocking pipe | | passes |
| 34 | An alert never clears | | passes |
| 35 | `curl -d` | | passes |
| 36 | A fifth of 3,000 plugs are silent | | Not run: its script is a model. With 4 or 20 of 48 homes silent, four graph runs refused no reading. |
| 37 | `outage` is added or lengthened while a partition is down | | both pass |
| 38 | A writer after a restore | | passes |
| 39 | A restore leaves no sign | | passes: an online backup under load, restored, has its `gap` and is not held |
| 40 | The record confuses tasks and interruptions | two pass | -; the dashboard was not opened |
| 41 | Doubled arrivals, and a late label | | Not run: no script. The first half [was traced](../decisions/replicated-mqtt-sessions.md). |
| 42 | `max_rate` holds results | | passes |
| 43 | A large send starves | | passes: blocked for about half a second at most |
| 47, 48 | Few descriptors; German messages | | pass |
| 49 | nginx, a half-close, `_` in a host | | pass. With no nginx at hand, only its header was checked. |
| 50 | NUL, Shelly, RSA ciphers | | pass |
| 51 | gzip, Green Button | | pass |
| 52 | A lost majority blames the meters | passes | -; the dashboard was not opened |

The scripts of K37, K38 and K42 at first ran `init` before their nodes listened, so their rig, which K43's shares, was given a wait.

## Random graphs

The audit's record has one fixed job, and its checks know each query. So `audit/graphs` stands apart: each random step makes both its SQL and its brute force.
Two or three clusters shared the two cores, so these runs were also starved.

| seed | at | outcome |
| --- | --- | --- |
| 1, 2 | `53330b7e` | right |
| 3, four nodes | `53330b7e` | Right, but it failed: after a kill of all, the nodes took about 100 s to serve, of 90 allowed. |
| 4 | `37dd63ee` | right |
| 5, `keys: silent` | `487d610d` | Ended after ten minutes, unchecked. It showed the first two bugs below. |
| 7, `keys: silent` | `487d610d` | Right, with one needless hold of two minutes, and 84 readings refused. |
| 6 | `2d4a1616` | Two nodes halted, by the third bug. |
| 6, alone on its cores | `5f97332e`, which mends that | right |

The six that finished had 14,837 results and 355,769 rows, none wrong.

- **A second that was overtaken in a hold** was closed early with no readings. Their resend was refused, and the second was then held for them until `outage.lateness`. `fc809e2f` mends it, and a small case that failed on real nodes then passed.
- **Tables' bases after a restart.** For five minutes no node served, and each of four thread dumps had a worker in `TableHistory.asOf`, for tables of 46 and 6 keys. A base goes over every page once for each bucket,
  and requests that have timed out seem to pile up. That worker had about 6% of a core. The cause is from reading only.
- **A table with a text key halted its replicas.** `deletesKey` read the key's column, which a logged batch lacks for known keys. Three forms of its test passed without the mend: the reused batch may still have an earlier key there, and only a run's first row is judged alone.

The late mends of a large load's stamp, a replay's seal, and a later task on a shared vertex hold through the command line.
A table's quoted text of two lines was still refused if its column was the last. `8884a10f` mends that.
