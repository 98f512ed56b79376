# A rewound partition kept one replica

**Found by** an independent test of the operator's tools. It was new in the first fixes, and never released.

**Cause.** An emptied node cannot found a group, so on three nodes a reader's new partitions begin on one. A rebuild waited for a quorum's answers, which is never fewer than two.

**Fix.** It waits for no more replicas than there are.

**Test.** `LaggingSurvivorTest.ofThreeNodesNoneIsLeftToSayWhatTheSurvivorMissed`.
