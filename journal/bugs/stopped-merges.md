# A stopped merge left the status at 200

**Found by** an independent test of short memory, in 2 runs of 10.

**How it showed.** All three nodes had stopped a task's merged rows for want of heap, and results had stopped. `/v1/status` and `/health` gave 200 everywhere.

**Cause.** A node's health asked its partitions, ranges and control replica. Merges run beside those, and were not asked.

**Fix.** A merge that is stopped is one of the node's reasons, as a task's groups and trees are. **Cost.** None.

**Test.** `SmallHeapTest.aMergeThatOutgrowsTheHeapIsNamedInTheStatus`, which failed before. Its query computes 60 columns after its `LIMIT`, so the merge is always the claim that is evicted.

**Commit.** `d6e8f1f`.
