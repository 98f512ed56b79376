# A node that came back with less heap still ran out of it

**Found by** an independent test of [the first fix](small-replica-replay.md), with several partitions, and by that fix's two marked tests.

| how it showed | cause | fix |
| --- | --- | --- |
| Several partitions caught up at once. | Each snapshot was judged against the same free heap, and only after its download. | Its heap is reserved at the first part, until it is restored or given up. |
| | Each group took a step of 64 kB, or one large entry, before it looked again. | A step is the group's share of what is spare. Larger entries go one at a time on a node (`LargeSteps`). |
| The partition had no majority without it. | A needed replica took everything. | It stops at what the heap can bear. Its pulse says that it waits, where the leader had worked that out. |
| Its own snapshot was too large. | Nothing asked. | The `Applier` keeps it unloaded until it fits, or a leader's does. Meanwhile the replica votes, but takes no snapshot, does not lead, and keeps its spills. |
| All came back small, and one was elected. | A leader committed its whole log at once. | It commits through `CatchUp` too, and resigns at that bound. |

**Two wrong guesses at what a heap bears.** The simulation passed with both, since it sees only charges. A real node of 96 MB ran out with 120% of the budget, and again with 90%.
Its collector's log showed 43 MB of arrays in 16 regions of 4 MiB: an array of over 2 MiB takes whole regions. So a partition of over 8 MiB now counts up to half as much again, and 16 MiB more at most, against 95% of the heap less 40 MiB. That node then waited at 38 MB.

**Not chosen.**

- *Rounding every array's charge up to regions.* It would move every limit of a running cluster.
- *Leaving the partition unopened.* It could then neither vote nor be offered a smaller snapshot.
- *Saving entries that it cannot apply,* to keep a majority. The log is on the heap too, and only a snapshot shortens it.

**Also mended.** A leader that had never taken a snapshot warned that it was "missing or damaged" when a waiting replica wanted one.

**Tests.** `SmallReturnTest`. Its two tests that were marked to fail now pass, and go on until the node serves.
`itCatchesUpRegardlessIfItsPartitionNeedsIt` required a heap of 16 MiB to take 300,000 keys, which is the bug. `itPassesItsBudgetIfItsPartitionNeedsIt` has the same keys and assertions, on 36 MiB and four partitions.

**On real nodes** that went from 1 GB to 96 MB, with 2 or 3 million keys, once each: six partitions by snapshot, six by large entries, its own snapshots, and needed. Each waited, and had lost nothing when it got its heap back. Only the last was run with the final bound.

**Cost.** A partition that needs the small node, and does not fit it, stops until another node or more heap comes. Its keys cannot expire meanwhile. One just past the bound might have got by before.

**Open then.** The finder's case of six partitions on 128 MB now waits. But its first, two partitions and 1.5 million keys on 96 MB, still ended the node, with 18 of its 24 regions held by large arrays. So half as much again is too little: an array just over 4 MiB takes twice its size. Counting double, or smaller regions for small heaps, should cure it. Neither was tried, and the first must not stop a full node that restarts on the same heap. No test shows this, since the simulation sees only charges.

A node also reads all of its `raft` folder onto the heap when it starts. Keys take about a twentieth there, but a table's rows take half.

## The bound stopped nodes whose heap had not changed

**Found by** an independent test of this fix. A table was filled and emptied, others were filled, and all three nodes restarted on the same 128 MB. All then waited for ever for the empty table to fit.

**Cause.** Its snapshot was of its peak. Such peaks were never on the heap together, but were priced together, with the surcharge. An unloaded replica cannot lead, so nobody applied the log that would have shrunk it.

**Fix.** A fact now decides whether the estimate is used. A node records its heap's size in the file `heap` (`EarlierHeap`), and is held to what the heap can bear only if it now has less. A larger size is recorded at the start. A smaller one is recorded only once the node has caught up, so a second start on too small a heap waits too. With no record, as after an upgrade or a restore, nothing is held back.

**Tests.** `SmallReturnTest.allServeAgainOnTheHeapThatTheyRanOn` failed in the same words without the fix. Twelve emptied streams did not show the bug: those that fitted were loaded, shrank, and made room for the rest. It takes full partitions that open first. `aSecondStartOnTheSmallHeapWaitsToo` guards the record.

**Cost, and open then.**

- A node that was always far smaller than its peers again takes everything if a partition needs it. `oneThatWasAlwaysSmallStaysWithinItsHeapIfItsPartitionNeedsIt` passed before this change, and is marked. To cure it, a replica must know the heap that the leader's entries were sized for.
- If all nodes come back with less heap, however little less, stale snapshots can still make them wait. The earlier heap ends that.
- Going to four partitions had weakened `itPassesItsBudgetIfItsPartitionNeedsIt`: with one, a node of 36 MiB waits. `itPassesItsBudgetForOneLargePartitionToo` is that case, marked.

## Regions, counted again

**How it showed.** A real node went from 1 GB to 96 MB, with 1.5 million keys. With values of 48 bits it ran out of heap on two partitions, and on eight once it was needed. In the first case large arrays held 15 of its 24 regions, and other objects 9.

**Cause.** Regions can double a partition of 5 to 16 MB. Also, its largest array is on the heap twice while it grows, which nothing counted.

**Fix** (`ArraySlack`). What a partition holds now counts double from about 5 MiB, and from 16 MiB half as much again plus 8, up to 64 MiB more. A snapshot's price keeps the old surcharge, since it is already about 1.7 times what the keys take.

**Regions of 1 MiB** also got through both cases, once each. They lost on paper: the same doubling then falls on partitions a quarter the size, in every running node with a small heap.

**Tests.** `itLeavesRoomForTheRegionsThatItsArraysTake` failed without the fix. Both real cases now wait, as does one partition, in one run each. They still had 3 to 11 full collections, so the margin is thin.

`itPassesItsBudgetIfItsPartitionNeedsIt` then failed, because its node caught up before it was needed. Its 300,000 keys take 12 MB of the 14 allowed, so it had waited only if it happened to be offered a snapshot. It now has 390,000, and the same assertions.

**Cost.** A node whose heap has shrunk waits sooner. With 400,000 keys that test's node waits, where it used to get through.

## A node that was always small

**How it showed.** One of 128 MB, beside two of 2 GB, came back to 2.5 million keys. It waited, and ran out of heap 2 s after a peer was killed.

**Fix.** The beat that calls a follower needed now gives the size of the leader's heap. If that leader's partitions alone may take more than the follower's whole budget, the follower stops at what its heap bears. It never stops below what a leader could have allowed it, or a full node could wait for ever after a plain restart.

**Test.** `oneThatWasAlwaysSmallStaysWithinItsHeapIfItsPartitionNeedsIt` had been marked, and now goes on until the node serves. The real node waited at 59 MB, and caught up once it had more heap.

**Still open.**

- At about 100 MB, what a leader could have allowed is itself too much (`oneThatWasAlwaysSmallLeavesRoomForRegionsToo`).
- On paper, a small node that is elected before any leader has needed it still applies all of its own log.
- A start reads the whole `raft` folder (`SnapshotFilesTest`). The cure is to check each file as a stream and read its state once that fits, and likewise the log. It was not tried.
