# A move that the last control node missed

**Found by** an independent test of the operator's tools.

**How it showed.** Of five nodes, control node n1 was down for 20 s, in which a drain moved a partition from n2, n3, n4 to n2, n3, n5. Then n2 and n3 were lost.
After the documented recovery the stream answered 503 for good, although n5 had the partition's whole log. The last release stops there too.

**Cause.** The recovery takes the map back to n1's, from before the move. But n4 has deleted its copy, and n5's is not where that map says.
So n5 keeps it as a [stray](old-controllers-sweep.md), which is never opened, even once the map gives n5 that partition.
Ranges of counts move too, and n5 deletes those that the old map does not give it, so their tasks say that a slide `is on no disk`.

**Not fixed.** `RemovalAfterAMissedMoveTest.aPartitionThatMovedMeanwhileKeepsItsReadings` is expected to fail. Without the move it passes.

## The attempt, which was undone

In a cluster that had removed a node, I kept every feed beside a stray, and opened the stray once the map gave its node that partition. The marked test passed. It is no fix, for three reasons:

- **It let a log of another history in.** `OldControlNodesTest.norIsItsLogOpenedWhenTheOldMapMovesItAgain` failed: a removal can follow a start on old copies too.
- **Asking that the removal be of a control node would not do,** from reading. A restore from copies of different ages, with one control machine lost, ends in the same removal and the same eras.
  There the partition may have gone on from its restored copies, and Raft would take the stray's entries for its own.
- **The map need not choose the node with the copy.** It did in the simulation. In a run of the unchanged product on real processes, it gave the partition to n2, n4 and the added node, none of which had it.

A fix needs the controller to place a partition on its stray, and only once every holder is known to have no log. Nodes already name their logs when they join.
It must also keep the moved counts, and choose among strays of several histories. I did not build that.

## A way out, seen once

In one run on real processes no node was added after the removal. The map gave n5 the partition, n5 opened its log, and the earlier results were right. A range of counts was on no disk, and deleting the tasks and applying them again mended that.
Presumably n5 had the partition in the map that it joined at, so its log never became a stray. That is a race, which the simulation loses, so the docs do not advise it.
