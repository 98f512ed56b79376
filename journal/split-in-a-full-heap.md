# A split while open seconds fill the room ends nodes

**Still open,** with no test and no attempt at a fix.

**Found by** an independent test of the heap's limits, on real processes. `657357e` failed in the same way, in one run.

**How it showed.** Three nodes with 192 MB heaps took a backfill of 40,000 readings a second, with 13 value columns, on two partitions. The open seconds passed the room, so the sender got 429 and kept trying.
The controller began to split the partitions for load, and two or three nodes ended with `OutOfMemoryError`. Heaps of 512 MB did the same with 130,000 a second.
With six partitions from the start, nothing split and no node ended. In one run the nodes were started again with the sender stopped, and all were alive 30 s later.

**Cause.** Not traced. Refused rows seem to count as load. The place to look is what the children, or the parents' extracts, allocate when the budget is full.
