# The rows of an unread INTEGRAL

**Found** by an independent test of SQL and the dataflow. `COUNT(*)` over a subquery with `INTEGRAL` left out the plugs whose values only held.

**Cause.** The planner drops the aggregates that nothing reads. `INTEGRAL` also decides which rows exist.

**Fix.** `Kind.keepsRows` declares that, and such an aggregate is never dropped. The query pays for the integral that it names. For stored tasks, see [wrong plans of 0.3.0](wrong-plans-of-0.3.0.md).

**Test.** `EdgeGraphsTest.rowsThatAnUnreadIntegralKeeps`.
