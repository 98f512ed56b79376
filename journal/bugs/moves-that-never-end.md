# Two moves that never ended

**Found by** an independent test of the operator's tools. Neither lost data, but each left a partition with two copies for good.

| how it showed | cause | fix |
| --- | --- | --- |
| A node died during another's drain. The drain never ended, and the controller began and gave up one move at every survey. | The draining node's old copy took the lost one's place, and a move to a draining node was always given up. | A rebuild is not given up for a drain, which takes that copy on afterwards. |
| The node that a replica was being rebuilt on died too. Nothing more happened, though others had room. | Giving up retires the half-filled copy, which waits until all replicas are whole. One of them was the lost one. | Such a copy is dropped at once, and the rebuild starts elsewhere. |

The second fix first asked only whether the move's *source* was lost. An independent test of it killed the new node and another replica, and was stuck as before. The rule is now for any lost replica.
The extra copy is kept while it still votes: with two of four voters away, its return may be what gives the group a majority again.

**Tests.** `aDrainEndsThoughAMovesNewNodeDiesWithAnotherReplica`, `ScalingTest.aNodeThatDiesAsItsPartitionLeavesADrainingOneIsRebuilt` and `aRebuildWhoseNewNodeDiesGoesToAnother` failed before.
