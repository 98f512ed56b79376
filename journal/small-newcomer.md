# A newcomer with a small heap made the cluster refuse every new key

**Found by** an independent test of the operator's tools. A node with 256 MB joined three with 1 GB and 600,000 keys, and from 21 s later most sends with new keys got 429.

**Cause.** Placement went by work for each core alone. A follower must hold what its leader lets in, so the full newcomer stopped every partition that it had been given, and nothing took them away again.

**Fix.** Surveys carry the heap that each partition's keys count as, and each node's room for keys. A move for balance must leave its target at most half full, or no fuller than its source.
Rebuilds and drains prefer a node with room. `HeapRelief` moves partitions off a node that is over 65% full, if another would be clearly emptier.

**Test.** `BalancerTest.aNewNodeGetsNoKeysThatItsHeapCannotHold` and `aNodeWhoseHeapFillsGivesPartitionsAway`, both seen to fail with the keys' bytes left out.

**Value ranges** were left out at first, and stopped a task on the small node for good. They now report the heap that their windows hold, or held when they were stopped, and are moved by the same rule.
A stopped replica knows only how far it came, so the controller takes the largest of a part's reports.
`SmallHeapTest.aSmallNodeIsLeftNoValueRangeThatOnlyTheOthersCanHold`, with 24 MiB and 1.2 million distinct values, failed before.

Fixed in 7c1c5f8d.
