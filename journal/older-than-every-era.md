# A very old disk is taken for a later one

**Found by** an independent check of clients' records under faults. [Eras](abandoned-history.md) caused it. **It is open, and no fix has been tried.**

**How it showed.** One node's directory was copied, the cluster was restarted 17 times, and all then started with that node on the copy. None served, and its status said that it might hold what the others lack. Emptying it cured that, and nothing was lost.

**Cause,** from reading. The map keeps 16 eras, and `Provenance.leftAt` takes a directory that shares none for one that has left the history.

**Idea.** Era ids come from clocks, so a directory whose last era is before the first that is listed is older. A backup of an abandoned history could be that old too, so it should be set aside, and not trusted.

**Test.** `AbandonedHistoryTest.aDiskFromBeforeManyStartsOfTheClusterIsRefilled` is expected to fail. It passes with 3 restarts.
