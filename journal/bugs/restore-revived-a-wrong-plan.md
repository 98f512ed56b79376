# B23: a restore revived a task that was stopped for its plan

**Found by** the design review, and an independent test of backups.

**How it showed.** The task summed the wrong column again, as `exact`.

**Cause.** A restore and a salvage each copied the tasks without their stops.

**Fix.** Both carry the stops that never end, by the name of the task. So does a task that begins afresh after a removal. `Restoration` still lists what it keeps, and not what it drops.

**Test.** `StalePlanTest.staysStoppedThroughARestore`.
