# Control nodes on old copies had intact disks swept

**Found by** an independent test of the fix for [empty replicas](empty-replicas.md).

**How it showed.** Of six nodes, the three control nodes booted once on copies from before a stream was made, and then on their own directories.
The other three had meanwhile deleted that stream's partitions. Results left their readings out, labelled exact.

**Cause.** A node that joins deletes whatever the map does not place on it, taking it for deleted or moved.

**Fix.** An [era](abandoned-history.md) skips ids, and now lists which. A group or feed with an id that this history never gave was not deleted by anyone, so it stays on the disk, unopened.
Setting it aside would not have done: with the control nodes back on their own directories, the partition would have been missing.

**Cost.** After a restore from copies of different ages, such files stay until the node is emptied, or 16 eras have passed.

## Partitions that had moved

The old map knows the stream of a partition that was moved or split off since, so its new hosts still deleted it. If all three replicas had moved, no copy was left. My tests of that found three more ways to go wrong in the same boot.

| how it showed | fix (029b62c7, and after it) |
| --- | --- |
| The new hosts deleted the partition. | A directory that is ahead of the history that it joins notes in `provenance` each log that the map does not give it, as a *stray*. That is neither deleted nor opened until the cluster changes history again. |
| The old hosts, which had deleted theirs, founded it again. | Such a directory counts as new to that history, so they wait for the log. |
| Range owners counted the old history's slides, and believed them once the real control nodes were back: wrong sums, labelled exact. | Counts and rows are believed up to the marks of the first era that either side lacks. Only the cluster's had been asked. |
| Nodes that ran on through that boot took the old history's map once its version had passed theirs, and deleted the partition. | A node halts on a map whose eras do not follow from its state, and joins properly at its next start. It gets that map at once, since [versions now go on from the clock](two-empty-one-stale.md). |

I first meant to keep such a node out altogether, which needs no note. But whatever the old history moved to a node would then keep it out of the real one, and the only cure, to empty it, could lose its other partitions.

**Strays first caused a hang.** An independent test restored copies from either side of a split, and split again. The children got the same numbers and nodes as before, so all three refused them.
Once emptied, as their status advised, none could found them. A node now names its logs when it joins, the era notes the highest number that only another history has used, and splits go on from there.
Deleting the stray instead would have lost it in a mistaken boot, since the load that split the stream once splits it again.

**Tests.** `OldControlNodesTest`.

**Cost.** A stray takes disk until its node is emptied. If the map later gives that node the same partition, the node answers 503 and says so, since it would take the other history's entries for its own.
Counts that were cut back in the mistaken boot are gone, so afterwards the stream's tasks may have to be added again. Its readings are kept.

**What is left,** from reading. A replica of the control group that had moved to another node is still deleted there. If the kept messages are placed again on three nodes with strays of them, all must be emptied, and then one removed.
