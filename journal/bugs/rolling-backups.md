# Tasks never yielded after a rolling backup was restored

**Found by** an independent test of the operator's tools.

**How it showed.** Five nodes were stopped and copied in turn, and later all restored. Readings were saved, but global tasks never yielded again, and four nodes said "copying from a peer" for ever.

**Cause.** The newest copy of the control group called slides safe that the older copies of some counts and rows did not have. Safe slides are only ever copied.
Worse, a partition whose copies were all old closed its lost slides again, empty, although other ranges' counts and decided results included their readings.

**What is mended.** The nodes still wait, but they say what for, and nothing is decided wrongly meanwhile.

- A node whose hole no peer has filled for 10 s asks every host of the feed. If all lack the slide, its status says that it is on no disk, and gives both ways out: the latest directories, or deleting the tasks (for blocks, the stream).
- A partition's leader that is behind the safe counts or rows of its stream has no clock. So it closes nothing and takes no readings, and says which slides are lost.
  The evidence is the tasks' own marks, so deleting the tasks lifts it, and nothing had to be stored.

**The first fix, which was undone** (bb279928), had the controller delete the tasks and add them again by itself. Nodes that boot once [without their volumes](empty-replicas.md) report the same holes.
It then deleted retained results, and went on with a partition's readings missing. Only the operator knows whether the data is gone, so going on by itself is not a goal any more.

Computing the hole from the blocks would be wrong where a partition has lost readings, and lowering the marks would need every node, even one that is down, to cut its feeds. New ids make all of them unused at once.

**Tests.** `RestoreTest.tasksGoOnOnceAddedAgainWhereCopiesOfDifferentAgesLeaveAHole`, `nodesServeOnceTheStreamIsAddedAgainWhereNoCopyCaughtWhatASnapshotNames` and `aPartitionWhoseCopiesAreAllOlderThanItsCountsWaitsForTheLatest`.
The first two replace tests that expected the cluster to go on unaided.

**Cost.** After such a restore, a partition that has lost counted readings refuses new ones until the operator acts. Before, it saved them.

**What is left.** The marks trail the closed slides by a few seconds, so a loss of only those is not noticed.
`UnnoticedRestoresTest.copiesThatLackOnlyTheLastSecondAreNoticed` is expected to fail: every node serves, and two tasks give 120 and 119 for one sum. With the copies 5 s apart, the loss is reported.
