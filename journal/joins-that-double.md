# Joins that double

**Found** by an independent test of SQL and the dataflow. A dry run of 26 `WITH` queries, each of which joined the last to itself, never ended, and blocked every apply at its node.

**Cause.** Names are replaced by their definitions, so that is 2^26 joins. A plan was measured only once it was made.

**Fix.** Joins are counted as they are bound, as an expression's terms already were, and refused past 2,000. The cost: 0.3.0 could still plan a few more levels than the ten that this allows. Planning each name once would lift the limit, but needs origins that share their columns.

**Test.** `NamesTest.joinsThatDoubleAreCountedAsTheyAreMade`.
