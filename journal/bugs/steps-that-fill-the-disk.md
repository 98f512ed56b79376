# A task that read another filled every disk (B51)

**Found by** an independent test of limits. 20,000 readings, sent once, took disks of 400 MB to their last byte. All nodes halted, and could not write their first file at the next start.

**Cause.** Only senders were slowed for disk, and a vertex that reads a task needs none. Under 256 MB its reader stopped, so none of its output was ever deleted.

**Fix.** On a low disk each writer has a `DiskRation`: it may grow by an eighth of what is left above 32 MB. One threshold for all would stop small tasks with the greedy one, and a limit on size would stop large feeds that no longer grow. In a backlog a vertex also waits for its readers, once its feed is half as large as the free space. Copies and checkpoints wait under 128 MB.

**Starting on a full disk.** The first idea was to cut feeds after their safe mark. But a cut deletes nothing, and the stored mark may be old. `FullDisk` instead deletes whole files of vertices' output, each replica those whose numbers fall to it. At first that went by a replica's rank, and a node that was first for no partition freed nothing; it now goes by sorted names and the part's number. It is no proof: replicas whose files are numbered very differently could all drop one slide, and that task would have to be applied again. No reading or result is touched. A disk that other files filled still needs room made by hand.

**Cost.** A task that writes much waits on a low disk even if it would have just fitted. One slide is not divided, so one that is larger than the free space can still fill it.

**Tests.** `GreedyTaskTest`: `aStepThatOutgrowsTheDisksWaitsUntilThereIsRoom` and `nodesStartOnDisksThatAVertexHasFilled`. Directories that the built 0.3.0 left with 0 MB free started on file systems of that size, and the reader gave results of 20,000 rows once those were enlarged.
