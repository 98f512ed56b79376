# Control nodes on old copies had intact disks swept

**Found by** an independent test of the fix for [empty replicas](empty-replicas.md).

**How it showed.** Of six nodes, the three control nodes booted once on copies from before a stream was made, and then on their own directories.
The other three had meanwhile deleted that stream's partitions. Results left their readings out, labelled exact.

**Cause.** A node that joins deletes whatever the map does not place on it, taking it for deleted or moved.

**Fix.** An [era](abandoned-history.md) skips ids, and now lists which. A group or feed with an id that this history never gave was not deleted by anyone, so it stays on the disk, unopened.
Setting it aside would not have done: with the control nodes back on their own directories, the partition would have been missing.

**Test.** `RestoreTest.aStreamOutlivesOneBootOfTheControlNodesOnCopiesFromBeforeIt`.

**Cost.** After a restore from copies of different ages, such files stay until the node is emptied, or 16 eras have passed.

**What is left.** From reading the code: a partition of an older stream that was moved or split off after the copies were made is still swept, since the old map knows its stream.
