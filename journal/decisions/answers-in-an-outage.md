# Answers in an outage

## The problem

Homes hash to every partition, so one silent region held them all. With a fifth of the homes silent for 30 s, 31 results waited, though their task could have withheld a quarter of its rows.
A real power cut sends no backlog, so that wait would be all of `outage.lateness`.

Two things that the rest relies on stood in the way. Operators read only closed seconds. And a partition's rows are one chain of changes, with the same bytes at every replica, whenever it computes them.

## The mechanism

| question | answer |
| --- | --- |
| Which readings are final? | The leader logs each held second's silent homes. For the other known homes it is closed, so their rows are what they will be in the end. |
| Which results go without the silent ones? | The root says so in the result's globals. Rows are still a function of logs alone. |
| Does the result keep its contract? | The root asks before it decides. Each replica makes the rows for the proposed globals, counts them, and keeps them for the decision. |
| Who makes the rows? | A fork of the task's operators, from the bytes of a checkpoint, over a view of the held seconds. It shares the finished periods of the value index. |
| And afterwards? | The exact operators go on expiring with the clock, and take in each block when it closes. So the end of a hold needs no load, and no old blocks. |
| How does a home return while others stay silent? | The log announces it some seconds ahead, in proportion to the held readings, and a second fork reads them again meanwhile. |
| What if a partition splits? | Children cannot keep up with such rows, so the fence waits. A hold that begins in the ten seconds before a fence is seen too late for that, so children log what their parent has closed early. |

[Partitions](../../docs/internals/partitions.md#closing-early) has the rule. Nothing inside the blocks, the close or the operators' loops changed. Outside a hold, judging tests one more field for each run of rows, and an operator one more for each turn. That was not timed.

## What was weighed

These were reasoned, and not built.

| option | why not |
| --- | --- |
| Close the block on time, and put the backlog in a second one | Every reader of blocks, counts and the index would have to learn of readings that come out of order. |
| A second feed for provisional rows | It needs marks, repair, moves and backups of its own. |
| Decide the globals first, and count afterwards | If the rows then covered too little, they would be written already, and the result could be neither given nor completed. |
| Each partition withholds only if its own coverage suffices | No round trip, but a partition of three homes with one silent would be withheld whole. |
| One run that carries on into the hold | It would write partial seconds into the index that exact tasks share, and have to load its window when the hold ends. |
| Keep the exact operators at the hold's start | They would need blocks that the floor has passed, and catch up just when a result is due. |
| Fix the silent homes of a result when its second is due | One bad second would stop a task for the rest of the hold. So a result names a later slide, as of which they count. |

## What went wrong

| fault | found by | fix |
| --- | --- | --- |
| Safe rows were taken as proof that their slide had closed, which would stop a held leader for good. | Reading the marks | Not for such streams. Counts still prove it. |
| A hold began to close early only if owing keys explained it. Near a fence, peers count none, so nothing closed. | A split 2 s after the silence began | When in doubt, every home is silent until it reports. |
| One second of the healthy homes waited at a paused node, and was overtaken. They owed nothing, so it closed for them, and then stayed short until its deadline. | An independent test on real nodes: 552 refused | The same doubt for any second that is thinner than its debts explain. One that refuses all that it lacks counts as whole. |
| Deleting a task while its root waited for a partition halted the controller. | 4 of the first 100 seeds | The root reads its state before it asks. |
| `empty=skip` took such a result for complete. | Seed 33 | It goes by the label. |
| A block closed while the exact operators were between two slices of a threshold's move. They threw, and the task failed until they had started again. | The second run of ten minutes. No seed has enough readings for a move to take two slices. | A window slides once for each result. |

`simulation/run --silent` checks every label against the readings that finally counted. Of 12 seeds, 4 fail if closed homes' readings are taken, 11 if silent homes' rows are shown, and 11 if their last known rows are forgotten.
Those seeds do not check that a silent home's backlog is saved. `SilentHomesTest` and `EarlyCloseTest` do.

## Measured

`surety bench silence` on three nodes, with a tenth of the homes silent. One run each, on a busy machine. The ceiling is 1,000 ms past the close, and the root waits 650 of them for an exact answer.
Every median and label was checked, and the rows of 3,000 homes or more. None was wrong.

| plugs, profile | cores | window, history, silence in s | rows' delay in ms: median, worst | late | least coverage | proven error, of fallback | exact after the drain |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400,000, `moving`, with three pauses and a kill | 8 | 1,200, 1,200, 200 | 662, 998 | 0 of 220 | 0.900 | 0.046 of 0.12 | 3 s |
| the same, with three pauses and three kills | 8 | 300, 300, 100 | 665, 986 | 0 of 109 | 0.900 | 0.16 of 0.24 | 3 s |
| 400,000, `moving` | 2, shared | 300, 400, 600 | 690, 49,631 | 36 in the silence, 66 in the drain | 0.750 | 0.32 of 0.4 | 8 s |
| 100,000, `moving`, with 400 MB heaps that spilled | 2, shared | 900, 1,200, 600 | 674, 48,895 | 32 and 63 | 0.752 | 0.18 of 0.36 | 4 s |
| the same with 500 MB, after the fix to thresholds | 2, shared | 900, 1,200, 240 | 670, 10,719 | 0 and 22 | 0.900 | 0.098 of 0.14 | 4 s |
| 50,000, `realistic` | 8 for three runs | 300, 1,200, 60 | 667, 927 | 0 of 65 | 0.900 | 0 of 0.036 | 4 s |
| 50,000, `text-keys` | the same | the same | 663, 963 | 0 of 65 | 0.900 | 0.012 of 0.036 | 4 s |
| 50,000, `churn` | the same | the same | 7,987, 51,519 | 54 | 0.756 | 0.006 of 0.036 | 4 s |

**Ten minutes within the ceiling is not shown.** Eight cores were had for 200 s of silence. On two, which also ran the sender and other work, the median delay did not grow with the hold: 662 ms in the fifth minute and 663 in the tenth.
But a drain closes seconds at ten times the live rate, which filled those cores. The exact tasks then catch up at the same priority, and these results, which are decided one at a time, fall behind with them.
A profile of a drain had no one large part, and `EarlyRows` was 5% of it. A higher `priority` for the task was not tried.
Most late results within a silence came in one run of about 20 each, around a change of controller. A new root has no estimate to carry over, and busy owners refuse to make one, but that is a guess.

A full day was not run. Its bound after ten minutes would be (600,000 - 360,000) x 600 / 2 / 34.6 billion = 0.0021.

Under `churn`, a plug that leaves looks like one that falls silent, and takes its home along. After 11 s a quarter of the homes were withheld, and the task waited as it would under `keys: all`.
That run also refused 1,499 late readings, probably of homes that came back to life within the silence. The others refused none.

## At full size

`surety bench silence --profile moving --faults 4 --node-cores 2 --check-homes 3000` ran once, later, on eight cores of a busy machine: 400,000 plugs, the true hour, and 600 s of silence. Nothing was wrong or refused.
Rows took 665 ms at the median, and 2,867 at worst. Coverage was 0.900, the proven error 0.101 of 0.12, and results were exact 4 s after the drain.

**Five of 665 results missed the ceiling**, and none of them at the three pauses or the kill. Four fell in two [stalls of the one disk](unforced-writes.md#two-causes), which may also explain the stalls of the earlier runs. The fifth took 1,749 ms in the drain, with no such stall.

## What it costs

In the first run, `EarlyRows` had a quarter of a node's samples, and nearly half of that went to making the view's blocks: a held second is packed, so it is decoded, sealed, filtered and sealed again.
A result costs one such block, or two once the hold is longer than the window, and one pass over the partition's rows. The floor is what a healthy slide costs, which filtering by a mask of the tiles' keys would come near. It is not built, since the wait for an exact answer hides it.
