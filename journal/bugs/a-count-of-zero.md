# A COUNT(*) of zero

**Found** by an independent test of names and bounds. A division by `COUNT(*)` failed for readers of rows, but not in the header. A task that read it billed 18,000 J for 36,000, labelled exact.

**Cause.** Partitions skip trying a projection that cannot fail, and `ProjectionCheck` took `COUNT(*)` to be at least 1. A row that `INTEGRAL` keeps has none.

**Fix.** The count is known to be positive only in a window that keeps no rows. Partitions now try such divisions on each changed row. Stored tasks [restate their rows](wrong-plans-of-0.3.0.md), so that a failure which began before the upgrade is heard of.

**Test.** `EdgeGraphsTest.aDivisionByACountOfZeroFailsItsReadersToo`.
