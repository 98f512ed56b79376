# A split in a full heap ended nodes

**Found by** an independent test of the heap's limits, on real processes. `657357e` failed in the same way.

**How it showed.** Three nodes with 192 MB heaps took a backfill of 40,000 readings a second, with 13 value columns, on two partitions. The sender got 429, the controller began to split for load, and two or three nodes ended with `OutOfMemoryError`.

**Two wrong guesses.** We had written that open seconds filled the room, and that refused rows counted as load. Two heap dumps, summed by the path that held each object, showed that open seconds were a tenth of it. The load is read from closed seconds, and was real.

| live MB, of 177 and 173 | what | why nothing stopped it |
| --- | --- | --- |
| 68, 60 | Cached blocks, 27 of it whole columns that extracts had decoded | The cache's limit was in blocks and rows, for each partition, and a split made eight of two. It was charged only at the next entry, and given up only after half a minute's idleness. |
| 20, 12 | Spare arrays of closed seconds | The same. |
| 34, 27 | Imports, in logs and on their way | Each child asked for 4 MB at a time, whatever was free. |
| 0, 14 | One snapshot being written | Its buffer doubled, and it was copied four more times on the way to the disk. |
| 17, 17 | Open seconds | |

**Fix** (`b304e0ab`, `48d5e70d`).

- A partition's caches may take a sixteenth of what is free, but for the block that was used last. They are trimmed and charged at every entry, and at every read that adds to them.
- An extract decodes a page at a time, and its size follows the free heap at the parent and at each of the child's nodes.
- [Snapshots and moves](snapshots-in-a-full-heap.md) had the same mistake.

An import never waits for room. After the fence, a child's own seconds cannot close until its imports are in, so waiting could be for ever. It holds one second's share at most, as open readings.

With that, the finder's script got no 429 at all, and so no longer tested a full heap. A new one closes some seconds, sends later ones until they are refused, and then splits. It passed on 192 and 512 MB.

**The fix uncovered another cause.** The simulated test then passed its budget before any split, with readings at 20 MB where they may have 16. A second that reaches a sixteenth of the last closed one's size jumps to arrays of that size.
Small seconds after large ones so took several times their price, which was noticed only every 32 entries. Only two such arrays are now made between two closes.

**The fix caused a bug,** which an independent test of splits found. I had divided the free heap among all the node's replicas. Beside 60 idle partitions a step was 100 kB, and each second's import still earned a rest of up to 350 ms at both ends.
On a busy machine the children were still preparing after 138 s, where the release took 23. The heap is now divided among children only, and the rests shrink with the steps.

**Tests.** `FullHeapTest`. Before the fix, its split held 27 MB of a budget of 24, and closed seconds kept a quarter of the budget. The small seconds show only with the caches mended, and the idle partitions only with the first sizing (9.4 s against 5.5).

**Cost.** On a short heap, blocks are read and decoded again more often, and a split takes more steps. A node that is short lets a second grow by what its partition already holds, which is now less, so a large second may get 429 a little sooner. Speed was not measured.
