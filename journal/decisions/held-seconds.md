# Holding a second for its backlog

> **Overturned in part.** [Keys that owe](keys-that-owe.md) replaced this rule, and the leader now decides and logs each close.

## The problem

With a lateness of 5 s, any pause of a sender or of the cluster that was longer made its readings `late`, and results said `exact` over the hole.
A longer lateness delays every result, and at 48 bytes an open reading, ten minutes of Voltline would need 11 GB. `outage` asks for the long wait only when a second is short.

Where an option below has no figure, it fell on paper.

## Who decides

| option | why not |
| --- | --- |
| The controller, from the whole stream's count | A round trip before every close, and no close without a controller. |
| The leader, by stamping "closed through" into its entries | The counts that it decides by must outlive it, so they are replicated anyway. And batches in flight would race its decision. |
| **The state machine, from counts and stamps that are in the log already** | Chosen. A healthy second closes in the same entry as before. |

At first, counts were kept only under `outage` and the wall clock, and ten were needed. That [lost backlogs](../bugs/backlogs-that-are-not-held.md), and entries of that format still replay so.

The controller only hears of holds, twice a second from each leader, to word causes and the status. The survey, every 2 s, would be too slow: a result degrades 650 ms after the close that did not happen.

## What chance explains

A false hold costs `outage.lateness` of delay, since a complete second never gains. A missed one loses readings.

| margin | |
| --- | --- |
| A multiple of the square root | Right only for independent plugs. Homes send together, which varies more, and a steady fleet varies less. It stays as the least margin. |
| The deepest dip of the last minute | The first second that closes short would release all the others, 15 minutes early. |
| The standard deviation | A fleet that started within the minute looks like pure noise. |
| Eight deviations, from the falls between seconds, less the largest | Built first. It failed on real processes: see below. |
| **Eleven, less one fall in 15 seconds** | Chosen. |

The first run on real processes met a machine with a load average of 300, and the cold nodes lost parts of their first 20 s. When the fleet fell silent 10 s later, one partition of six held, and
34 of 57 million readings had been refused by the end. A few lost seconds had passed for noise. I had expected false holds to be the danger, and had tested only for those.
The price of the change is that a fleet with up to four real gaps a minute is held at each, which is what it declared.

In 200,000 seconds of normal noise with the variance of a Poisson count, at means from 10 to 1,000, none is short.

## Three rules that the definition does not spell out

- **Only a second that was short must stop gaining.** If every held second had to, stragglers 3 s late would keep each one open past the next one's time, and the hold would never end.
- **A closed second still lends its `max_rate`.** A partition above its share borrows every second. When it alone holds, its lenders have closed, and its backlog would get 503 until it was late.
  So partitions keep the counts and accounts of closed seconds until no one can hold them. That is why `outage.lateness` is at most a day.
- **A second that turned a reading away for want of heap waits too.** A test found this: a batch was cut off at over the share, the second closed as healthy, and the rest of the batch came back `late`.

## The heap

| option | |
| --- | --- |
| Spill to local files | The real answer for any order and any length. But a snapshot must then name files that a receiver has yet to fetch, and a damaged one would stop a close. That is a second protocol like [the blocks'](snapshots-and-blocks.md). Built [later](../bugs/backlog-past-the-heap.md). |
| The block format | It is sorted by value, so finding a duplicate means decoding a whole second. |
| **Pages of 512 rows by key id, with a bit for each key** | Chosen. A new reading costs one bit test, and a resend decodes a page. |

Packing follows the log, so every replica reckons the same room. A key's readings keep their order, so blocks are the same bytes however they were packed.
Packed bytes count twice, since every snapshot copies them. An eighth of the room is kept for the oldest seconds, as only their closing frees any. An entry unpacks at most half a million readings, so the end of a long hold does not look like a stalled disk.

The reserve was half at first (`8c5da87`), which I took to cost little. But once a node runs short, a partition's room is only what it holds plus a quarter of what is free. Half of that stopped a
newest-first backlog at about 105 million readings and 547 MB, with 350 MB free, and it made no further progress.

A backlog that was sent newest first, or home by home, then had to fit the heap whole. It now [spills](../bugs/backlog-past-the-heap.md).

## Changing the timing

The terms that carry `max_rate` now carry the timing too, so [adoption](catalog-lease.md) needed no change. A replica starts from the stream's first schema, since replaying old entries under a new lateness would give other verdicts.

A new `lateness` waits for its slide. The rest apply at once to all that is open, because whoever changes `outage` in an outage means the seconds that are held. Three marks keep a change from taking back a refusal:
the newest slide that was ever late, the newest that was forgotten, and when `ahead` was raised. The last compares clock readings, so under a manual clock that stands still it cannot tell a stalled copy of a refused batch from a new one.

## Not an overload

A drain is busy and its results are late, which is how the controller knows an overload. It now leaves out a task that is within 60 slides of the first held one, and every task for 10 s after a hold.
A task that cannot keep up with even the closed slides still counts, so an overload that causes holds is still relieved.

## On real processes

Three nodes with 2 GB heaps and the sender shared seven cores of a busy AMD EPYC virtual machine, with `examples/voltline.yaml` and the `moving` profile. A throwaway driver sent live readings for 90 or 50 s, fell silent,
and then sent the backlog at 1.6 million a second beside the live 400,000. These are single runs, and the hour's window was far from full. Every exact task's `slide_readings` was 400,000; the rows were not checked against a reference here, only in the simulation.

| | 10 minutes, oldest first | 5 minutes, newest first |
| --- | --- | --- |
| refused | 0 of 354 million | 0 of 188 million |
| last late result of an exact task, after the drain's end | 7.1 s, of which 5 s is the wait for no gain | 14.7 s, since all 380 slides closed at the end |
| most charged for readings | 402 MB | 714 MB |
| most heap in use after a collection | 654 MB | 859 MB |
| overloads declared | 0 | 0 |
| late results of `outliers_24h` that were also approximate | 442 of 751 | 1 of 383 |

The charge grew by 4.5 bytes a held reading, so a packed one takes about 2.2. Ten minutes newest first would be charged 1.35 GB, and does not fit.

The last row is a fault that the first run showed. The root settled for approximate globals as soon as their bound allowed, though the rows had to wait for the close anyway. It now makes no estimate for a keyed task
while more of the key space is held than its fallback may withhold. The runs differ in order too, so `aTaskWhoseRowsMustWaitAnywayIsNotDegraded` is the better evidence.

`fleet_now` was degraded before and after both outages, since a window of a few minutes cannot prove its 0.001.
