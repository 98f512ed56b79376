# B24: a join had no gap, or a false one

**Found by** an independent test of backups.

**How it showed.** A manual stream joined to a live table had no `gap` over the lost time of the table. A join that was behind had one on whole results.

**Cause.** A derived stream got its gap from its own clock and progress.

**Fix.** It gets the gaps of its live sources, and no other.

**Test.** `RestoredGraphTest.aJoinHasJustTheGapOfItsLiveSide`.
