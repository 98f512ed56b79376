# The type of a joined key

**Found** by an independent test of SQL and the dataflow. A `DECIMAL` key of 3, joined from a `BIGINT` and divided by 2, gave 1.

**Cause.** To carry one column less, `Lookup` put the left column in the key's place if their scales were equal.

**Fix.** It does so only if their kinds are equal too. Otherwise the join carries the key itself. A cast of the left column was rejected, since a cast can fail, and readings cannot be grouped by what can.

**Test.** `EdgeGraphsTest.aJoinedKeyKeepsItsType`.
