# A result that was decided again as complete lacked rows

**Found by** the simulation, aimed at the case that [an earlier fix](reader-ahead-of-the-control-log.md) had left untested.

**How it showed.** In a hold under `keys: silent`, one control node was cut off half a second before the other two were lost. The silent homes' backlog arrived before the removal. One result was then `complete`, with no `gap`, and had 18 of its 24 rows.

**Cause.** The lost control nodes had decided to go without the silent homes, and the partitions had made their rows so. The survivor decided again, exactly. Nodes drop such rows by exiting, but did so only if they had seen a later control *state*. States are two seconds apart, and decisions come between them.

**Fix.** The removal logs where each task's globals and results end in the surviving log. Every node notes how far it has read them, and exits if that is further.

Having every node exit at any removal without a controller would have been simpler. But that is also how a crash beside a dead node is cured, where nothing is lost and the manual promises no exit. For the same reason a node compares what it had read when the removal asked it: the next controller's decisions can reach it before the state does.

**Test.** `LostDecisionsTest` failed at two of its eight moments.

**Cost.** One more task on the main loop for each read of decisions, and two numbers for each task in such a removal's entry in the map.

**What is left.** The result's label is true, but [not the one that was first published](what-disks-cannot-tell.md).
