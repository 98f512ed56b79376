# A stop of all nodes just after a removal lost rows and counts

**Found by** the simulation, at seed 362, once a change to the size of log entries had shifted its timing.

**How it showed.** A control node was removed, and 700 ms later every node lost power. Afterwards twenty seconds of each task's rows were "on no disk", and the only advice that applied was to delete the tasks.

**Cause.** The removal begins an era. A directory that has not been in an era cuts its rows and counts back to that era's marks, since [the rest may be of another history](abandoned-history.md).
But a directory notes its eras only once a second, and meanwhile a survey had moved the marks on the strength of those very rows. All three copies were then cut below the marks, where nothing is computed again.

**Fix.** A node's report names the latest era that it has noted on its disk. The controller counts its rows and counts as durable only if that is the present one.
Writing the note sooner would only have narrowed the gap, and a node may answer a survey before it has heard of the era. Readings are not cut by era, so their marks move as before.

**Cost.** After a restart or a new era, those marks can wait one more survey. The report grows by eight bytes, within a wire version that has not been released.

**Test.** `StopAfterARemovalTest` moves the removal through a survey's period. One of its ten cases failed without the fix, with the same reasons.
