# A manual clock went back behind its partition

**Found by** the simulation, while [a join's hang](join-stuck-after-control-loss.md) was being fixed.

**How it showed.** After two control nodes were lost, a partition with all its data answered 503 until someone set its clock again.

**Cause.** The clock went back with the surviving control log, unless the map had changed too. A partition that has logged a later time waits for its clock.

**Fix.** The removal always takes the clocks of the newest state that any node has. That had been put off because it closes seconds whose readings may be lost. Those now [get a gap](gap-from-lost-logs.md).

**What is left.** If no remaining node heard of an advance, the clock still goes back. A node stores the clocks up to 2 s late, so one that restarts can forget an advance that its partition has logged.

**Test.** `ExpiredInputTest.aWholePartitionTakesRowsBeforeItsManualClockIsSetAgain`, which was marked.
