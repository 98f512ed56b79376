# `cluster up` never resumed after a removal

**Found by** an independent test of the operator's tools.

**How it showed.** The other nodes served, but `cluster up` waited without end for the removed one, and never wrote `cluster.json`.

**Cause.** It knew only the number of nodes that the cluster was made with.

**Fix.** It stops any node that a status lists as removed, and leaves it out. The cluster is the only record of that, so the node does start for a moment. It learns of its own removal from its peers.

**Test.** `ClusterUpTest.resumesWithoutANodeThatWasRemoved`.
