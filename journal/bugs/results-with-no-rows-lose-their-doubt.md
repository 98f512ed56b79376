# A task's export and the SQL port drop the doubt of results with no rows

**Found by** a tester, on 0.4.0. **Open.**

A task sums each home's load over 5 s. All nodes are stopped for 25 s, so several results have the doubt `stop` and no rows. `surety export TASK` of just those says "Wrote 0 rows", with no warning. On the SQL port, `SELECT sum(used), max(quality_doubts)` over them gives two nulls. The stream's export of that time warns.

**Cause**, by reading. Both show labels only on rows, and pass over empty results. A `gap` should go the same way.

**Suggested fix.** Warn of any gap or doubt in the range, as both do for a stream.

**No test.**
