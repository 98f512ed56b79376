# A stopped task was `running`, and blamed a value range (B89)

**Found by** independent tests of everyday use and of limits.

**Cause.** A root sees only the step before it. A shortage was known at its node alone, under an inner name.

**Fix.** Work notes what it lacks in `Lacks`, which nodes send with each survey. `TaskWaits` looks upstream of a task for those, and for a manual clock that is behind, and the task is then `waiting` for that. A node's reasons give the users' tasks beside an inner name.

**Tests.** `GreedyTaskTest.aJoinSaysWhoseClockItWaitsFor`, and each of its cases of heap and disk.
