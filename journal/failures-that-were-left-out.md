# Divisions that failed a query which left them out

An independent test of SQL compared queries with PostgreSQL, and found three ways to a needless `query_failed`. docs/sql.md promises that a filtered row or an untaken `CASE` branch fails nothing.

**One failure for all of a partition's feeds.** `used / total ... WHERE total <> 0` failed when the fleet's total was 0, but only beside a `COUNT(DISTINCT)`. A condition on globals hides a branch at the reader, while partitions compute its rows regardless. Their one failure was then charged to whichever branch was open, here the summary's. An item now carries a failure for each feed. I first meant to push the condition down into the feed, but it may read summaries that no partition has, and stored plans would have kept the bug.
The new form, version 2, is written only when feeds differ. A large item is copied in pieces from any replica, so one that is computed again after an upgrade should have the bytes of one that was stored before it.

**`globals` failed the result.** Every joined column was evaluated for `globals`, under its own subquery's condition alone. A column that fails is now null there. A row that uses it still fails, so no wrong value can come of it.

The same test saw that of two joined globals with one name, `globals` showed only the first. The check that was meant to skip a table seen twice compared names alone. It now compares the expressions, and the second is called `day.median`. A stored task keeps the `globals` of its plan.

**Still open: aggregates of a group that is left out.** `SUM(1000 / load) ... HAVING home <> 2` fails on home 2's zero, and an overflowing `SUM` fails under `HAVING` or `CASE`. A window keeps only the newest slide that failed, for all its groups. The mend is to let a row's cell hold a failure as `Vector` does, which reaches the accumulators, every stage and the stored rows. It was not attempted. PostgreSQL also computes aggregates before `CASE`. The answer is an error, never a wrong value.

**Tests.** `LeftOutFailuresTest`, where the two open cases are expected to fail, and `QueryResultsTest.showsBothOfTwoGlobalsThatShareAName`. All but the test of a failure that must stay failed before. **Cost.** None measured.
