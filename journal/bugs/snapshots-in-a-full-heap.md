# Snapshots and moves took heap without asking

**Found by** looking for [the split's mistake](split-in-a-full-heap.md) elsewhere. None of these was seen to end a real node.

| what | fix |
| --- | --- |
| A snapshot was built in a buffer that doubled, and copied four times before it was written. One that was received grew in the same way. | Large buffers grow by a quarter, a received one is made at its size, and two copies are gone. |
| Groups that fill together come due together, and all took their snapshots at once. | They share 1/32 of the heap, and the rest go one at a time, in the order that they asked. |
| A replica accepted a snapshot of any size. | One over a third of the heap is refused. |
| A move brought a partition's open readings whatever the new node had free. A real node of 192 MB, taking over from one of 768, was at 93 MB of its 96 after two partitions of six. | A snapshot now starts with the heap that its state needs, and a node that the partition is moving to declines it until that fits. The same run then stopped at 47. |

The first three are `b304e0ab`, and the last is `e0f520c5`. The snapshot's own size would not do for the last, since readings that are all alike pack to almost nothing.

**Not chosen.**

- Charging snapshots to the budget. A task that just fits would be stopped at each one, and an open reading's price is already about twice its size.
- Letting a replica with a vote wait for room. Its own old state is part of what fills the heap, and its group may need it to close the very seconds that would make room.
- Turns for sending. Two nodes could each hold theirs for the other. So a leader still holds one uncharged copy of each snapshot that it is sending.

I first put a waiting move's reason in the status, and a real run showed that the status leaves out replicas in transit. It is in the node's log.

**On real processes,** with the room full of open seconds: a wiped node was rebuilt on heaps of 192 and 768 MB, and a node was drained on 192 MB. No node ended, and the counts were right.

**Tests.** `ResourceLimitsTest` has one for the turns and one for the refusal, and `FullHeapTest.aPartitionMovesToASmallerNodeOnlyOnceItsOpenSecondsFit` has the move. Each failed without its fix. Nothing tests the number of copies.

**Cost.** A drain or a rebuild onto a full node waits until seconds close. Meanwhile the leader makes and sends a snapshot every 5 s.

**What stays.** A node that is restarted with less heap than its own stored state needs still runs out.
