# B21: after a removal, a reader called approximate values exact

**Found by** the design review, and an independent test of recovery.

**How it showed.** Two control nodes were lost while the third lagged. 15 of 54 results of a reader were then wrong and `exact`.

**Cause.** The input was decided again, exactly, while the derived stream kept the approximate rows in its own log.

**Fix.** The removal takes such streams back. A Raft log cannot be cut, so each partition gets one child at a fence in the past, which imports the sound slides and derives the rest. The stream is stored twice until the parents expire.

I weighed calling all doubtful slides flawed, which would withhold a reader for a whole window, and logging flaws with rows, which changes every edge.

Two tries hung, since nobody could found the children. First they were placed on the emptied node. Then it turned out that nodes which have seen more than the log count as new too. Any node may now found a derived partition.

Nodes drop their computed rows only if they had seen a later control *state*. A survivor that missed only decisions, so under 2 s, is not tested.

**Test.** `LaggingSurvivorTest`, where a copy must equal its input.

The untested case [was a bug](rows-of-a-lost-decision.md).
