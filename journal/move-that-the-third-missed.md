# A move that the last control node missed

**Found by** an independent test of the operator's tools.

**How it showed.** Of five nodes, control node n1 was down for 20 s, in which a drain moved a partition from n2, n3, n4 to n2, n3, n5. Then n2 and n3 were lost.
After the documented recovery the stream answered 503 for good, although n5 had the partition's whole log. The last release stops there too.

**Cause.** The recovery takes the map back to n1's, from before the move. But n4 has deleted its copy, and n5's is not where that map says.
So n5 keeps it as a [stray](old-controllers-sweep.md), which is never opened, even once the map gives n5 that partition.

**Not fixed.** `RemovalAfterAMissedMoveTest.aPartitionThatMovedMeanwhileKeepsItsReadings` is expected to fail. Without the move it passes.
