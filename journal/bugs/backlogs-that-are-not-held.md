# Backlogs that `outage` did not save

**Found by** reading [Held seconds](../decisions/held-seconds.md) against the promise that a backlog is saved. One Voltline run had refused 21 million readings just after going live. A backlog that outgrew the heap has [its own page](backlog-past-the-heap.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A silence in a stream's first ten seconds made its backlog `late`. So did one in the first half minute of a fleet that began after its stream. | There was no usual count until ten seconds had closed, and the empty ones before the first reading made it 0. | The count starts after the first reading, from two seconds. Under ten, the margin comes from their range. |
| The same just after going live. | No counts were kept under a manual clock, or before `outage` was declared. | A backfill's seconds count, and the three that are kept for loans serve when `outage` is added. |
| A partition with under ten readings a second never held. Nor did one with 30 that came at random. | Each second was tested alone, and chance explains any one. | `Silences` tests runs: five seconds with at most half of the least count. |

**Why five.** If seconds are empty at random, five in a row follow a minute without any at most twice in 100 million seconds. With three it would be once in two days, for each partition.
A history with gaps asks for five more for each second of its longest.

**Three things that a run needs.**

- It is looked for in the open seconds too, since its first second is due before its fifth. Empty open seconds may only mean a slow sender. So they make the first second wait, until a later one fills or five are due.
- It is remembered once found. A backlog that is sent newest first leaves one empty second, which alone is chance.
- It includes the seconds on either side, since a fleet falls silent part-way through one.

**A wrong step.** The first version judged only by the seconds after the first reading. Seeds 43, 63, 246, 319 and 439 failed `ShortSecondsAreHeld`:
with two counts fewer, the deviation was larger, and seconds that used to be held were not. A second is now short if it is by either count.

**Four regressions,** which an independent test of that fix found on real processes.

| | cause | fix |
| --- | --- | --- |
| Results stayed held with the whole backlog in. | Each second of a silence had to reach the least of the last 60, which one healthy second in 61 does not. All my tests had constant counts. | A silence ends when no run of five is left, and its seconds have stopped gaining. A count is demanded only of a small fleet that never varied. A run of two was tried, and stuck once in 40 silences. |
| Meters that report every 30 s were held as they began. | Two seconds with a reading, by luck, passed for a steady fleet. "Why five" assumes a minute of history. | A young count needs 20 readings, one and a half for each key, and few lulls. Luck and bursts bring each key once. |
| One missed second just before a split was held. | It waited to see the seconds that follow, which are the children's. | At first, a run that reached the handover did not wait. We took the cost for four seconds of a silence, but it was all of it, so [the parent now asks its children](silence-at-a-split.md). |
| After a coarse backfill, a live backlog was lost. | The backfill's empty seconds kept the median at 0. | The seconds since going live give a count of their own. |

**Not built.** Asking the other partitions before each close, which the first look at this took to be needed. Leaving the gap after a backfill unheld:
a sender that lags as its stream goes live looks just like one that has yet to start, and that was the 21 million.

**What stays.** One or two seconds of readings and then none are taken for a single burst, and so are fewer than 20 readings. A silence of under five seconds in a partition of under ten readings is taken for chance.

**Cost.** More is held, so more results wait for `outage.lateness` when no backlog comes: after the same keys have sent for three seconds and stopped, after a gap between a backfill and going live,
and when the only devices of a small partition stop for five seconds. A snapshot is 33 bytes longer.

**Tests.** In `OutageTest`, the cases of a young stream, a small partition and going live. `StoredLogTest` replays a log of `657357e` with each kind of silence, and fails if the new rules reach its entries.
