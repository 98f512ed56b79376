# Three empty replicas founded their group again

**Found by** an independent test of a [restore fix](abandoned-history.md), as a lead, and then reproduced.

**How it showed.** Of six nodes, the three of one partition booted with empty directories, as when volumes are not mounted. If no slide had closed since the readings were saved, every node answered 200, and the readings were left out.
If slides had closed, the partition closed them again, empty, and only a hole in its rows or counts kept the nodes at 503.

The same mistake elsewhere was worse. With the three *control* nodes empty, they took the cluster's identity from a seed and began a catalog with no streams.
The other nodes joined it, and swept from their intact disks every partition that it did not list. On real nodes of the last release, 500 of 1,000 readings were left, labelled exact.

**Cause.** The [old-disk guard](../decisions/old-disk-guard.md) asks the other voters how far they have got. If all say "nowhere", it took the group for new.

**Fix.** An empty log shows that nothing has happened only on a disk that was there when the group was made. Any other replica follows and votes, but does not begin a log, and its status names the nodes that should have one.
For a partition, a node compares the version that made it with the one at which its directory first joined, which is in `provenance`. For the control group, the identity that it was given already has a version.

A flag in the map, set once a survey has seen the group, would have left the first seconds open. The safe marks say nothing until a slide closes.

**The fix first stranded new streams**, as an independent test suspected. A stream that is declared while the cluster forms can be placed on three nodes that have yet to join, and so was older than all their directories.
A node that has never joined has had no other directory, so it may found anything that was made in an [era](abandoned-history.md). `EarlyStreamTest` shows it.

**Test.** `RestoreTest.intactDisksAreKeptAfterTheirNodesHaveOnceBootedWithoutThem`. All three cases failed before.

**Cost.** If all three disks are really gone, the stream must be deleted, or for the control group the cluster formed again. Before, both went on as if they were new.

## The kept messages

Their group was at first still founded again, since it cannot be deleted and so would have had no way on. What it kept meanwhile was acknowledged, and lost when the real disks returned.
It now waits like the others (029b62c7). Removing one of its nodes gives the old messages up, and lets the other two found it.
`EmptyDisksTest.nothingIsKeptWhileAllThreeNodesOfTheKeptMessagesRunEmpty` failed before. A group that has moved off two of its founders cannot be founded again, as was so before.

## A stale seed

An independent test suspected, from reading, that "has never joined" rested on the word of whichever seed answered. It did: three emptied nodes whose seed had been down since before they joined founded their partition again.
The join now carries the claim, and the controller refuses it if it has listed another process (029b62c7). `aStaleSeedDoesNotLetEmptyNodesFoundTheirPartitionAgain`, in the same class, shows it.
