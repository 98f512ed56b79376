# Joins that double

**Found** by an independent test of SQL and the dataflow. A dry run of 26 `WITH` queries, each of which joined the last to itself, never ended, and blocked every apply at its node.

**Cause.** Names are replaced by their definitions, so that is 2^26 joins. A plan was measured only once it was made.

**First fix.** Joins are counted as they are bound, as an expression's terms already were, and refused past 2,000. The cost: 0.3.0 could still plan a few more levels than the ten that this allows. Planning each name once would lift the limit, but needs origins that share their columns.

**Second fix.** That limit refused queries that 0.3.0 ran, and the guess about origins was wrong: inner tasks already share. A join's side that holds 100 joins now becomes one, and the limit is gone. Smaller queries keep their plans.
26 levels are planned in 0.2 s, and gave the right rows on three real nodes. 100 levels are refused in a second, by the old limit on a plan's size. Each such inner task adds a decision to a result's delay.

**Test.** `NamesTest.joinsThatDoubleArePlanned` and `joinsThatDoubleTooOftenAreRefused`.
