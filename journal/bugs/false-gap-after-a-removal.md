# One empty disk gave false gaps, long after a removal

**Found by** an independent test of the operator's tools. It came from [our own fix](gap-from-lost-logs.md).

**How it showed.** A node had once been drained and removed. Later all three were stopped and started, one of them empty. Nothing was lost, yet results got a `gap`, among them 32 that had been delivered without one.

**Cause.** An empty directory can complete a loss while a removal's copies are still being made. That state was inferred from the slide last seen closed, which a start of all nodes forgets. With none, the code assumed the worst.

**Fix.** The removal lists its streams as recovering, and the controller strikes each off once it has closed a later slide on enough disks.

**Test.** `LostSecondsTest.aRemovalThatIsOverGivesNoGapWhenAllNodesStartAndOneIsEmpty`.

**Cost.** A few more changes of the map after a removal. If all nodes stop before a live stream has closed another second, and one then starts empty, it still gets a gap.

## An idle stream never recovered

An independent test of this fix saw, by reading, that a stream whose manual clock stands still, or that is deleted, closes no later slide and so stays on the list. Its own results came to no harm: a test for a false gap passed unchanged. But MQTT sessions ask whether the list is empty. So long after a removal, one empty disk at a start of all nodes began a new era of theirs, and a resent message counted twice.

The controller now also empties the list once no replica is missing and the cluster can lose as many nodes as it is set to. `SessionGroupsTest.soItIsWhenAllStartWithOneEmptyLongAfterARemoval` shows it in two of its six seeds, in which the empty node joins before the others are whole.
