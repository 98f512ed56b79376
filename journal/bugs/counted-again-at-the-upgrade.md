# The upgrade counted every retained result again

**Found by** an independent test of upgrades, with no fault. 100 results from `657357e` became "200 kept" in the record and the status, for good. Failures doubled too.

**Cause.** Each entry of the record replaces the map of how far every task is counted, which is how a deleted task leaves it. The recorder listed only running tasks,
and a task does not run while its [stored plan is checked](stale-plan.md). So it lost its place, and counting began again at its oldest result.

**Fix.** An entry lists every task of the catalog, and one that is not running keeps its place. The other users of "running" only wait or stop work, and store nothing.

**Why no test saw it.** Only the first release's directories were kept for `StoredDataTest`, and that release had no record. `second.zip` now holds what `657357e` wrote.
That alone did not show it, since the simulation checks a plan in no time, before the recorder's first look. The test now stalls that loop for 3 s.

**Test.** `StoredDataTest.whatAnEarlierVersionWroteOpensWhole` counted 113 results of 74 before the fix.

**Cost.** None.
