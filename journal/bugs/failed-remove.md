# A removal that failed had still banned the node

**Found by** an independent test of the operator's tools.

**How it showed.** Two control nodes of five were down. `surety remove` failed for each. Both came back with their disks intact, and were ignored for good, so the cluster never served again.

**Cause.** Every node stored the ban before the controller was asked. That order had a reason: a restarted control group waits for the lost node's word, and so cannot commit its removal.

**Fix.** The only ban is the controller's commit. If no controller answers, and two other control nodes are up, they are told not to wait for that node for 15 s. This is held in memory,
and covers the control group alone. The controller that they elect then [checks the removal](stranded-by-remove.md) like any other.
If the commit's own reply is lost, the error says that the outcome is unknown, and asking again is safe.

A stored ban with a check before it was not enough: after a full stop no node has a map to check against.

A control group that went on without the node's word does not take that back if the removal is then refused. That was thought to need an old copy of a disk, and [lost a stream](refused-remove.md) with an empty one. The checks now come first.

**Tests.** `RemovalTest`. `RecoveryTest` had relied on the ban of a failed removal, to show that a node learns of bans from its peers. It now takes the node back to a disk from before a removal that succeeded.
