# On three nodes, lost seconds had no `gap`

**Found by** an independent test of the operator's tools. A sum of 20 read 6 after the steps for two lost machines, as `exact` and with no gap.

**Cause.** The gap came from what some survivor had heard. Of three nodes, the only survivor is the one that lagged.

**Fix.** A survivor that was cut off holds the same bytes as one whose peers died. So when the control log goes back, a live partition that has lost its majority gets a gap from its last second known to be closed until the removal.

**Cost.** It gets one even if its copy was whole. A stream that no task reads directly, such as a table, has no such second, so its gap begins at its floor.

**A wrong guess.** Ending every such gap at the settled slide put it some 45 s into the future.

**What is left.** A manual clock goes back with the log, so those seconds are open again and have no gap. The reply names the partitions.

**Test.** `LaggingSurvivorTest.ofThreeNodesNoneIsLeftToSayWhatTheSurvivorMissed`.
