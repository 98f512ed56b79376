# Past capacity, saving fell to nothing

**Found by** an independent stress test. Three one-core nodes got bodies of 100,000 rows, beside a stream of 1,000 readings a second with a priority-10 task.
At 3,000,000 a second nothing was saved after nine seconds. The quiet stream had 10,100 readings refused as `late`, 37 of its 93 results were delayed, and partitions kept changing leader.

## Causes

1. **Nothing measured the wait.** A partition bounded the batches that it had taken in, but not those queued on its worker. The steps that save a batch
   queued behind every batch that came after it, so the longer the queue, the less was saved.
2. **One queue for all partitions.** The quiet stream's steps waited behind the loud one's.
3. **A long queue looked like a hung disk.** A leader timed how long its oldest step had waited. It resigned, its senders sent everything again, and the next leader did the same.
4. **The HTTP port had one queue and one budget.** A small body waited behind dozens of large ones, or found the budget full. Large ones were all begun at once,
   so each lost a batch at some partition and was sent again whole.

## Fix

- `BatchQueue` holds a leader's batches, and puts one at a time on its loop. One that has waited a second gets `overloaded`, unread.
- `Worker` gives replicas equal time ([more](low-priorities-crowd-out-a-high-one.md)).
- `Applier` excuses a lag of up to 2 s while the worker goes on finishing steps. A hung disk stops the worker, so it is given up as soon as before, and a slow one is still found by the log's own writes.
- `LargeBodies` lets 8 MiB of a stream's large bodies through at a time, and refuses one that has waited a quarter of the lateness. Small bodies have their own parsers, and a quarter of the budget.

## Tests

`CrowdingTest.savingGoesOnAtTwiceCapacity` and `aBusyWorkerIsNotTakenForAStalledOne`, `WorkerTest.aQuietReplicaWaitsForNoBacklog`, `LargeBodiesTest` and `BodyTest`.
`FailoverTest`, `BadDiskTest` and `OverloadTest` still show that a stuck worker or a bad disk loses the lead.

## On the way

With only the first three changes, the quiet stream was safe but waited up to 3.8 s for an answer, and the loud one still saved nothing. That led to the fourth cause.


## Cost

A burst that takes a partition over a second to take in now gets 429 where it used to wait. Up to four more threads parse.

**The first script still fails with large bodies**, in two runs of two on 9eaad646, with three one-core nodes. In the run whose figures were kept, the quiet stream lost none of its 95,000 readings, but 10 of its 94 results were delayed, by up to 5 s.
Eight of those fell in the first 20 s, while the nodes were cold, and none at the two highest rates. The loud stream saved nothing in its last ten seconds, when its senders were 17 s behind.
