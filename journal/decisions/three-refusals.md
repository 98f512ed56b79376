# Three ways in which `outage` still refused readings

Each now has a test that failed first. One narrower case is left.

## A new writer that is short of CPU gave no notice

On [starved clusters](starved-clusters.md) a new sender's first batch took 10 s, and no notice went ahead of it. A partition cannot miss a sender that it has never heard from, so only a notice could have kept the second open.

The client's loop has its own clock, which gains at most 25 ms a turn, so that a pause is not blamed on the nodes. Notices went by that clock. The first needed 20 turns, and each renewal 10, while a node lets one lapse after 2 real seconds. So with turns of 0.5 s the first came after 10 s. Nor did the wait begin until the loop had taken the batch.

Now renewals go by real time. So does a lane's first notice, from when its readings were offered, until the lane has had one verdict in good time. That notice leaves ahead of the batch. `StarvedWriterTest` plays such a loop.

**This cause was found by reading, and fits the trace. The 40 starved nodes were not run again**, so there may be another. A writer that gets no turn at all before the close is like a paused one, and only declared progress covers it.

| option, reasoned and not built | why not |
| --- | --- |
| Real time for every lane | After a pause of 0.5 s, the verdicts lie unread and the program's threads look silent. On `wild` each such pause would hold results for 2 s or more. |
| Real time whenever the last verdict was slow | The same: the batch behind the one that a pause made slow is as old. |
| Opening a writer holds seconds until it is heard from | One that is opened and killed would delay results, and the node's word can be as late as the writer's. |
| Hold the empty seconds of a stream that has had no reading | A stream that nobody sends to would have no results. |

## A lender missed a sudden fall

A partition asks others about a second only if it shows some sign of lacking readings. A sudden fall counted as a sign only with room in its own share of `max_rate`, though it could borrow that back. Now the others say whether there is room.

It is narrow. The first three tests of it passed on the old code, or failed on both: random keys keep a rhythm by luck and then owe, a count that varies hides the fall, and a burst takes no more from a lone lender than it lacks. `OwedSecondsTest` needs keys that each report once, at three lenders. It lost all 30 readings of its backlog.

## One thread, two sources

[A writer's progress](a-stall-that-held-seconds.md) ends its notices, unless a thread falls silent. One thread can send a live source while it keeps another back until its last send has a verdict. It is never silent, and 0.3.1's client saved that backlog.

The writer cannot see such a source, but it knows how long a send has waited. What the source took meanwhile comes due only if that wait is about the lateness. So after a wait within 0.5 s of the lateness, the writer claims no progress for the rest of its spell. Kills and pauses of one node make far shorter waits.

Three real nodes on a very busy machine had a stream for each client, side by side. Two nodes were paused six times, for 4.6 to 9 s. The live source had 1,000 plugs, and the other sent 20 readings a second, one at a time. One run:

| client | late, of that source's 2,800 |
| --- | --- |
| 0.3.1 | 0 |
| before | 321 |
| after | 0 |

No client lost any beside a live source of ten plugs, or in an earlier run with four pauses of 7 s and five sends a second. Probably those seconds were short, and so ignored the writer's progress.

**Left:** a source that was seconds behind already, and a shorter stall. Its readings are old when they are offered, exactly as stragglers are. Watching which futures the program waits on would miss a callback that sets a flag. Watching which keys stop would take every slow key for such a source.

## Crowds with `outage` in the simulation

About one seed in 23 now has both. Fewer of the others have a crowd, so as many have one in all.

With the pairing forced, 390 seeds passed, of which about 275 had it. So did 16 of `--silent` with a crowd, which regular seeds lack. They found nothing new.

## What it costs

A warm writer with a healthy loop says what it said before, until a send has waited for nearly the lateness. The client was timed with and without these changes, on the same nodes: 40,000 plugs of `wild`, on four cores of a machine with four times more work than cores. **The noise is far larger than any difference**, so this only rules out holds of many seconds. No run refused an on-time reading.

| worst delay, ms | before | after |
| --- | --- | --- |
| three pauses, twice | 669; 3,122 | 1,701; 941 |
| three pauses; three kills | 2,048; 1,288 | 655; 2,043, and cut off before its answers were checked |
| the same, with another seed | 410; 795 | 563; 903 |
