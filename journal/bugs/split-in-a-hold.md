# A hold at a split's handover stopped a task that may withhold rows

**Found by** an independent test of contracts. A partition's homes fell silent as it was split. The task could withhold half of its rows and under a third were missing, yet it gave no result until the hold ended.

**Cause.** Coverage needs each withheld partition's last count of rows. The root learnt a count only when a partition moved past the slide that it was followed from, so a child had none until its first result.
With a long slide that can be an hour after the split, and a child that was down in that time stopped the task too.

**Fix.**

- The root asks a child for its count at the handover, which it has if it made that result while it was being prepared.
- Until a child has a count, its parent's last one stands for it, once for all such children. That is exact when all of them are withheld. With some present it is too high, so coverage is understated and never overstated.
- The header keeps those counts for the next root, in its version 3.

**Not built.** The parent's count less that of the children that are present. They are counts of different results, so a sibling that had grown would hide rows that are missing.

**A second bug behind it.** With a long slide, a child's rows start past the slides that it has closed. A node that restarted in the hold then said for ever that it was loading them, and did not serve.
`RowProducer` took a replica for caught up only at exactly its closed slide.

**Cost.** A header is one byte longer, and a few more for each such child.

**Tests.** `SplitInHoldTest`, with slides of 1 s and 2 minutes and through changes of root, and `ResultHeaderTest`.

**The simulation's check was loosened for this,** and then read again against the specification. That asks for the withheld partitions' *last known* rows. A child that has reported none has no count of its own,
and the last that is known of its keys is its parent's. The old check never met the case, because the task gave no result, which broke its fallback. Its bound on overstated coverage is unchanged.
It was still looser than that reading, since it allowed the parent's count until the next complete result. It now allows it only until any result has had the child's rows.

| a closer count, not built | why |
| --- | --- |
| The child makes the result before the split. | All partitions share one safe mark for a task's rows, and rows up to it are copied, never made. |
| The parent counts its last rows by the children's hashes. | It would have to rebuild all of them on the heap, during a split. And it may be down too, so its whole count would still be needed. |

So until a withheld child has made one result, coverage can be understated, and a task may wait although enough of its rows are there.
