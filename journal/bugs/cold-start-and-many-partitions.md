# A cold start gets on-time readings refused

**Three causes were mended here, and [the last](../decisions/held-up-readings.md) later.** It was found by a reading of our own notes, with [too many partitions](too-many-partitions.md).

## How it showed

Three new one-core nodes, whose cores other work was also using, got 400,000 readings a second from their first moment. They saved about 14,000 a second for 16 s, and refused about 5,000,000 as `late`.

With a core to itself each node took that rate, and 1,200,000 a second too, with nothing refused. To see it again, all three had to share one core. They then saved next to nothing for 35 s.

## Causes and fixes

1. **A batch was judged when its turn came.** One that reached its leader in time could wait for up to a second, and be called `late`, with no push-back at all.
   A partition's wall clock now stands at the arrival of the oldest batch that waits, so no close overtakes it (`fc38aa8b`). No entry changed: to the log it is a leader whose clock is a little behind.
2. **A slow turn refused everything.** Every batch that had waited a second was turned away, so a worker that took longer to come round saved none. Each turn now takes one, the newest if all are overdue (`fc38aa8b`).
3. **The Java client merged its backlog into batches of 131,072.** Its limit on rows in flight after a resend was a quarter of one batch, and so limited nothing. Carrying and refusing
   them kept the nodes from answering pings, which had them sent again. A batch now takes no further send once it has 16,384 rows (`3173bad9`).

| 35 s at 400,000 a second, three nodes on one core, `lateness: 60s`, one run each | saved | refused requests | partition leaders that resigned |
| --- | --- | --- | --- |
| with the first two fixes | 2.9 million | 1,055 | 8 |
| with batches of 16,384 too | 5.4 million | 294 | 2 |

The first two alone changed nothing that those runs could show. The HTTP and MQTT ports merge as far as the client did, but do not resend on a missed ping, and were left alone.

## What is left

While the JVM compiles, such nodes save a fraction of that rate. The backlog waits at the sender, and once it is older than the lateness it must be refused: a closed second never changes.
No order of work helps, since ingest has 80% of the workers already. Keeping a second open for a batch that was once pushed back would save readings that are sent past the bound, and most of the backlog has not been sent at all.

`outage` is meant for this, but a stream that is overloaded from its first second has no usual count, so it held nothing. Holding while a leader pushes back was considered and not tried:
in the first seconds the backlog was in the client, and the leaders had refused nothing yet.

## Tests

`CrowdingTest.aBatchIsJudgedByWhenItReachedABusyLeader`, `savingGoesOnWhereEveryBatchWaitsForOverASecond` and `OutboxTest` failed without their fixes.
`CrowdingTest.aColdStartRefusesNoReading`, whose every step takes 300 ms for 10 s, still failed.

## Cost

A partition with more batches than it can take closes its seconds up to a second later. A writer has at most about 65,000 readings of small sends in flight to a partition, where it had 524,000, which
limits it over a long round trip or a slow disk. That was not measured.
