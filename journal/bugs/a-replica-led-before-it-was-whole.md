# A replica led before it had its history

**Found by** [a measurement](../measurements/the-whole-series.md#the-55-s), and then a test.

**How it showed.** A node that had been cut off for minutes took the lead back once its log had caught up. Batches with a late reading waited for blocks that it had yet to copy, and results were 55 s late.

**Cause.** Only a new copy was unfit to lead, and only a node that had just started was cold. One that had been sent a snapshot was neither.

**Fix.** A replica is fit only while its blocks are whole, which it reviews at each close, snapshot and repair. Elections, hand-overs and a resigning leader's invitation already went by that flag, before warmth and speed. Among followers with equal logs, the invitation now prefers a warm one.

**What is left.** A node is still cold only after its start. One that was cut off may lead while it loads its tasks' windows, which holds up no verdict.

**Cost.** If no replica that is left is whole, an election takes 3 s longer.

**Test.** `ReturningLeaderTest.andIfItWasCutOff`, which was expected to fail.
