# Many low priorities made a high one late

**Found by** an independent stress test. On three one-core nodes at 20,000 readings a second, it added 100 filtered medians of priority 0 beside two tasks of priority 10.
Those two came up to 18 s late, and 296,507 readings were refused as `late`.

## Causes

Only slices of keyed operators were ordered by priority.

1. Every other step ran in order of arrival, before any slice: requests, counting, value ranges, and each feed's trimming and forcing.
2. The step that closed a slide also answered every waiting request for counts. With 100 measures it held the worker long enough to pass for a hung disk.
3. At the controller, any root's progress made all the stream's roots look again, so the work grew with the square of the tasks.
4. The roots shared a loop with the write-ahead log. Their long steps were timed as slow writes, so every group led by the controller's node resigned, about every 2 s.

## Fix

A `Worker` now orders every step. Ingest, tasks and upkeep share its time by fair queueing, at 80, 13 and 7% when all have work. Tasks go strictly by priority,
and what they share, such as counts or a window, has the highest of their priorities. A close only ends the wait for counts.
The control state and the roots have a loop of their own, ordered in the same way. A root wakes only the searches that it uses, and they only their users.

Three things follow from letting steps overtake each other:

- A request can run after its replica's deletion, so it checks again that the replica is hosted.
- A replica that returns to a node must not open its files before the last one's deletion. Its first step is a barrier.
- Callers give up and ask again, so a starved priority's requests would pile up. After 5 s they are served as upkeep.

Upkeep is a kind of its own because a survey waits for every feed, and a move for its copies. At its task's priority, a starved feed would stop both.

**The first version made overloads worse**, which only the audit on real nodes showed. A replica that copies a task's rows judges its source by how soon it answers.
A starved task's source now took 12 s to say that it had no rows, so it passed for stuck, and all three replicas computed again. The middle task fell two minutes behind.
Those reads are upkeep now, and so is the loading of a range's window, which a restarted node must finish. `CrowdingTest.aReplicaWhoseTaskIsStarvedIsNotTakenForStuck` shows the first.

## Lower priorities first

The manual let a cheap lower priority be on time while a higher one was late, and then barred the higher one from its fallback. A lower priority with a ceiling of five minutes
barred it for five minutes, though it got no CPU at all. Now only a task on the same stream, with a ceiling and a slide no longer, does so. It runs only when the higher one has nothing to do, so its being on time shows that the higher one can be too.

The audit allowed any single slide out of order, and looked only at one pair of tasks and at degraded results. It now looks at every pair of tasks of one shape, and at late results too. It allows no exception
to the rule that the lower task waited first: its result for that slide, or the one before, was late.

We did not make a lower priority wait where that frees nothing for the higher one, as on another worker. That would break its own contract to emit by the ceiling if it can.

## Tests

`CrowdingTest.aHighPriorityIsOnTimeAmongEightyLowOnes` and `aLowerPriorityWithALongCeilingKeepsNoTaskFromItsFallback`, and `WorkerTest`. The simulation charges nothing for the controller's steps, so only real nodes show causes 3 and 4.

| the stress test, one run each | priority 10 at worst | delayed results | readings refused |
| --- | --- | --- | --- |
| before | 18.1 s | 26 of 29 | 296,507 |
| workers ordered | 1.4 s | 2 of 30 | 0 |
| roots ordered too, on the log's loop | 0.64 s | 0 of 35 | 0 |

With the roots ordered but still on the log's loop, leaders resigned 12 times: one long step was enough. That is why they have their own.

Four tests of `OverloadTest` then failed, because at 60 ms a slice their middle task was no longer late, and they need it to be. They now charge 75 ms, with the same assertions.

## Cost

One more thread. Tasks with only global aggregates now wait for keyed tasks of higher priority, which they used to overtake.
