# A node that missed 16 starts was taken for one from another history

**Found by** an independent test of backup and restore.

**How it showed.** A control node started once with its clock an hour ahead, and later began an era. A fourth node was then down while the others restarted 16 times.
It returned on its latest directory, was given a partition back, and answered 503 until it was emptied, saying that the cluster had gone back. Nothing was lost. In the simulation, an old copy of that age kept the whole cluster waiting.

**Cause.** A directory was [older than every era](older-than-every-era.md) only if its last era's id was below the first listed one's. An id is the generation of the controller that began the era, so ids of different nodes are in the order of their clocks.

**Fix.** Ids are only tested for equality. That the directory shares no era, and that its version is no later than the start of the first, is enough: versions rise within a history whatever the clocks show.

**Test.** `OnceWrongClockTest.aDiskFromBeforeManyStartsIsRefilled` failed before, on a control node and on another. Its first draft restarted the cluster until another node was elected, and never ended, so it drains the node instead.

**Cost.** None.
