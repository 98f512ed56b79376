# A refused removal lost a stream, and one that was made was denied

This fix has since been [replaced](../decisions/planned-removals.md).

**Found by** an independent test of backup, restore and removal.

**How it showed.** Of five nodes, control node n1 had missed the making of a stream, n2 had lost its disk, and n3 was down with its own whole. `surety remove n3` was refused, for want of n4 and n5.
n3 was started again, nobody had been removed, and the stream was gone. Where n1 had only been paused, the command said "node n3 was not removed" after it had removed n3 for good.

**Cause.** [The fix of a failed removal](failed-remove.md) had the control group elect a leader without the node, and checked the removal afterwards. That election is the step that cannot be taken back: the stale n1 wins, and its log later replaces n3's.
Its era also stopped n4 and n5, which had seen more, so the check missed them and refused. With a paused n1 the removal's own era stopped the node that was to answer. The client asked another, which had no controller, and refused as if for the first time.

**Fix.**

- With no controller, `Removals` runs every check first, against the last map that the asked node has heard of. With no map at all, it refuses while two other nodes are down, since they might share a part, and a control node has started empty.
- The checked removal goes to the control nodes with the word not to wait, and is the new controller's first commit. So it no longer depends on the asked node, which that commit may stop.
- A node that a removal stops answers the request first, and exits 300 ms later. It takes no further state meanwhile.
- These refusals say "by this request", and one without a controller says that it cannot speak for earlier ones. After an attempt that may have reached a node, the client reports any failure as "may or may not".

The other calls that the client repeats carry a ticket, so a repeat gets the first attempt's answer.

**A fault of that fix.** It first refused whenever two other nodes were down. An independent test lost a zone of three in a power cut, and each removal named the other two, so the cluster stayed down.
Two electors with their own disks have every commit between them, so their winner now makes the check, as before. One on an old copy of its disk looks the same, and a refusal can then still come too late.
`aZoneThatIsLostInAStopOfAllNodesCanBeRemoved` failed without this.

**A second fault.** The next independent test lost such a zone again. The first `remove` mostly got a 409 that told it to start two nodes that were running, "with an empty directory" if need be. Asking again worked.
They had answered before the election, but had not joined its winner within the three seconds that the second inquiry allows, and silence was taken for death. A node that has answered this request is now named as slow, in a 503, which the command repeats.
`nodesThatAreSlowToJoinAfterTheElectionAreNotTakenForDown` failed without this. Its first draft also paused the two before the first inquiry, where nothing can tell them from dead nodes, and the 409 stays.
On real nodes the command then worked at once in 6 runs of 6. Nodes that are starved of CPU from the start can still be named as missing.

**What is left.** A group can be stranded only if a node that was removed earlier still votes in it, and only a node that has joined can say so. If there has been such a removal, and no joined node speaks for one of the node's parts, the last check
and the commit still follow the election. What the nodes said before it then counts, so their stopping is no ground for a refusal. But after a stop of all nodes, a removal that would strand a group is refused too late. The reply says that the control group
may have given up what only that node held, and `aRefusalAfterAStopOfAllNodesAndAnUnfinishedRemovalLosesNothing` shows the loss. Likewise, a 503 may be followed by no removal though the election took place.
An independent test showed that twice on real nodes, after a finished earlier removal: the election's era stopped the two other nodes, and with them the majority that the commit needed. Asking again gives up the same data, but so does starting the node.
Its idea was to note in the map when a removed node has left every group. That was not built.

| other designs, none built | why not |
| --- | --- |
| Read the voters from unopened logs | A log does not name its founders. One copy beside an empty node looks the same as one beside a removed node. |
| Refuse whenever the voters are unknown | A cluster that had ever removed a node could not get past two lost disks and a full stop. |
| Never refuse after the election | It would strand a partition for good. |
| Replay a control node's log for its map | That node is the stale one, and may not know of the earlier removal. |

**Cost.** One more question to every node when there is no controller. In a cluster of seven or more that was wholly stopped and has an emptied control disk, a control node cannot be removed until at most one other is down; an empty directory will do for those.
Two messages between nodes changed, within a wire version that has not been released.

**Tests.** `RemovalBesideAStaleNodeTest`, whose ten other cases all failed before, and `ClusterApiTest`. On real nodes both removals now succeed and say so. The first script takes a success for a failure of its harness, so it was rerun
with that step changed, and also on seven nodes with two more down: that removal is refused, and the stream is whole afterwards.
