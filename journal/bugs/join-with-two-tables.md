# B22: a join flipped between two versions of its table

**Found by** an independent test of recovery.

**How it showed.** A removal lost a move from `north` to `south`, and exact results then had each in turn.

**Cause.** Replicas of the join that kept running kept the lost row in memory.

**Fix.** Every vertex starts again when a node is removed, and so loads its table anew. That costs one load for each removal.

**Test.** `LaggingSurvivorTest.aJoinForgetsTheRowsThatItsTableHasLost`.
