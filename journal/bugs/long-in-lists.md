# A list of 1,000 ids stalled every node

An independent test of SQL added a task for each region, with `WHERE home IN (1,000 ids)` and six aggregates. From the sixth task on, nodes called themselves cut off, leaders resigned, and readings sent on time were refused as late.

The binder made the list a tree of 4,000 comparisons, each with its type spelt out in JSON. A plan repeats the `WHERE` for each global aggregate, and the map again for each set of counts. So 8 kB of SQL became 2 MB of map, which the main loop writes out at each change, while it should be answering pings.

The constants are now one sorted set in the plan (`InList`), about as long as their text. Items that are not constants of the value's type stay comparisons, so nulls and mixed scales keep their meaning. This also ends a column of work for each id, for each reading.

I thought of sharing one copy of each filter within a plan. It would have saved a factor of six and not of fifty, and changed every plan's form. A bound on the map's size is needed either way, since other expressions can still be large.

Plans are now version 2. Raising the number nearly ran every version 1 plan through the upgrade for version 0, which would have dropped its window offset: the checks compared with the newest version, and now ask `needsUpgrade`.

**Stored plans** kept their trees at first, and so stayed slow. The upgrade now joins each `OR` of comparisons with constants into one set (`ListUpgrade`). That changes no value, so it needs no slide to start from.
Tasks find their counts by measure, so the counts' measures change in the same commit, and keep their history. If two measures of a stream would become equal, as with one list in two orders, that stream's plans
are left as they are: the two sets of counts may hold different history. `StalePlanTest.aStoredListOfComparisonsBecomesOneSet` failed before.

**Tests.** `QueryResultsTest.aListOfIdsTakesLittleMoreOfAPlanThanOfItsQuery` failed before. Eleven new cases of `computesAsSqlDoes` pass on both forms. **Cost.** None.
