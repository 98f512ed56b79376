# Removing two lost nodes stopped a stream for good

**Found by** an independent test of the operator's tools.

**How it showed.** Two nodes of five were lost, and both were removed. The partitions that they shared never had a leader again, although the third copy was whole.
Empty nodes under the same two ids would have been refilled, but a removed id is refused.

**Cause.** `remove` asked only whether the node was silent. A group that has lost two voters of three cannot change its members, and nothing founds it again.

**Fix.** `remove` is refused unless every part keeps two copies and every group a majority of its voters. The refusal says what to do: start the node again, with an empty directory if need be.

The map alone is not enough for this. It drops a removed node and names a new one several seconds before the group has voted the one out and the other in, and in that time the map shows three good replicas.
So `Removals` asks the nodes who votes in their groups, and takes the newest answer for each. The commit names how many removals that check had seen, so two cannot pass on one check.
The same question finds a node that is running, and only out of the asked node's reach.

Founding a group again from its last copy was not built. That copy may lack what the other two had acknowledged, and the operator could not tell.

**Cost.** One more commit and two questions to every node for each removal. A cluster cannot be shrunk to one node.

**Tests.** `RemovalTest`. The test's own script took a refusal for a failure of its harness, so it was rerun with that step changed to follow the advice.
