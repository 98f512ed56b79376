# Divisions that failed a query which left them out

An independent test of SQL compared queries with PostgreSQL, and found three ways to a needless `query_failed`. docs/sql.md promises that a filtered row or an untaken `CASE` branch fails nothing.

**One failure for all of a partition's feeds.** `used / total ... WHERE total <> 0` failed when the fleet's total was 0, but only beside a `COUNT(DISTINCT)`. A condition on globals hides a branch at the reader, while partitions compute its rows regardless. Their one failure was then charged to whichever branch was open, here the summary's. An item now carries a failure for each feed. I first meant to push the condition down into the feed, but it may read summaries that no partition has, and stored plans would have kept the bug.
The new form, version 2, is written only when feeds differ. A large item is copied in pieces from any replica, so one that is computed again after an upgrade should have the bytes of one that was stored before it.

**`globals` failed the result.** Every joined column was evaluated for `globals`, under its own subquery's condition alone. A column that fails is now null there. A row that uses it still fails, so no wrong value can come of it.

The same test saw that of two joined globals with one name, `globals` showed only the first. The check that was meant to skip a table seen twice compared names alone. It now compares the expressions, and the second is called `day.median`. A stored task keeps the `globals` of its plan.

**Aggregates of a group that is left out.** `SUM(1000 / load) ... HAVING home <> 2` failed on home 2's zero, and so did an overflowing `SUM` under `HAVING` or `CASE`.
A window kept only the newest slide that failed, for all its groups. Now it counts failed readings by group, and a row's column can hold a failure as `Vector` does: a null whose number
says which. It travels through the stages and the rows feed, and fails the query where a row is filtered, grouped or sorted by it, or where it reaches the result.
The same mistake was in three more places: aggregates of aggregates, the columns that a `LIMIT` carries, and global aggregates, where one failure failed all of `Globals`.

Three things were less plain than that.

- **Stored tasks.** Rows are published as changes. An earlier release published a failed group's row with the sum of its other readings, beside a failure of the whole feed. A new replica that
  lifted the failure would never have sent that row again, and readers would have shown the partial sum as exact. So an upgraded plan names the last slide whose globals were decided, and up to it
  the operators fail as they did. I first meant to send whole tables around a failure instead, but the next item may come from a replica that has the old chain.
  For 1,062 random plans, 511 of them with failures, those items have the bytes that the code before this change gave.
- **Every subscriber must fail alike.** A partition tries the reader's projection only if it can fail, and now any can. It is given just the rows with a failed column, so a plain `SUM` costs no more.
- **Whether a global group has rows** is planned as "its first aggregate is not null". If that one fails, `CASE WHEN COUNT(*) < 9 THEN SUM(x) END` would still have failed. A failed global now counts as
  not null, which mends stored plans too. If all its readings failed in a filter, nobody knows whether there are rows, and the result fails.

Planning failures as extra `COUNT` columns would have needed no new format, but it would have left stored tasks as they were, and pushed wide queries past 64 columns.
A result that the first release decided has no failure in its header. If it failed only at the reader, on a value that is left out, it now gives its answer.

**Tests.** `LeftOutFailuresTest`, and `QueryResultsTest.showsBothOfTwoGlobalsThatShareAName`. The cases of something left out failed before.
`RandomQueriesTest.noAnswerRestsOnAValueThatFailed` makes some readings fail, and requires that a result either fails or is the same whatever those readings are replaced by.

**Cost.** 16 to 32 bytes for each group with a failed reading. A task that selects a global `SUM` beside its rows has them projected at the partitions too. An upgraded task makes its rows afresh once.
