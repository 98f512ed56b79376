# Backlogs that `outage` does not save

**Found by** reading [Held seconds](held-seconds.md) against the promise that a backlog is saved. None of the three is mended, and the attempts went no further than paper.

| case | considered | why it was not built |
| --- | --- | --- |
| A stream's first ten seconds, or those after it goes live | A usual count from fewer seconds, or from the backfill | A short burst into a new stream would delay its results by `outage.lateness`, and the gap between a backfill and the present would be held. |
| A partition with under ten readings a second | Holding any empty second of a steady partition | One device that misses a second would delay every result by `outage.lateness`. Telling that from an outage needs the other partitions' counts before each close. |
| A backlog that outgrows the heap, and is not sent oldest first | Spilling held seconds to files | It needs a second protocol for snapshots. The sender gets 429 and not a wrong verdict, and sending the oldest first works. |

**Tests,** each marked as expected to fail: `OutageTest.aYoungStreamSavesItsBacklog`, `aSmallPartitionSavesItsBacklog` and `aBacklogThatOutgrowsTheHeapIsSavedNewestFirst`.
