# The record lost an absent node's refusals when their stream was deleted

**Found by** a reading of [the earlier fix's limits](last-counts.md).

**How it showed.** A node refused ten readings and was paused, and the stream was deleted meanwhile. The record had none of them.

**Cause.** A deletion waits half a second for the nodes' counts, and a node forgot them as soon as it heard that the stream was gone. The controller no longer knew the stream's name either.

**Fix.** The map remembers the ids and names of the last 64 deleted streams. Nodes go on storing and reporting their counts for those, and the record takes them whenever they come. Waiting longer would only have moved the limit, and a deletion may be what a cluster in trouble needs.

**What is left.** Counts on a disk that never returns are lost, as are those of a node that is away for 64 deletions. A task that is deleted while its backfill is far ahead of the record can still lose its last counts of results.

**Test.** `RecordTest.aStreamThatIsDeletedWhileANodeIsAwayKeepsThatNodesRefusals` replaces the marked test. It also kills the node, and restarts it three times to see that nothing counts twice.
