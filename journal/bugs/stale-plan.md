# A plan was stored against another stream of the same name

**Found by** independent tests of the record and of contracts, each by itself.

**How it showed.** While one node compiled a task, which takes 1.5 s when it is cold, the stream was deleted and created again with other columns. All three calls got 200.
With the columns in another order, `SUM(load)` gave the sum of `volts`, labelled exact. With one column fewer, [every node halted](exceptions-in-a-task.md).
Two applies that raced could also leave an early contract on a stream with no `max_rate`.

**Cause.** A node compiled against the catalog that it had read, and the controller looked the stream up again by name. Nothing checked that the two agreed.
A plan names its columns by position.

**Fix.** An apply takes a [ticket](stale-delete.md) before it reads the catalog. The controller refuses it if a stream that it declares or reads, or one of its own tasks,
has changed since, or any task if it changes a stream. The node then compiles again. Comparing whole catalog versions would be simpler, but then two users
who add different tasks would keep undoing each other's work.

**Plans that are stored already.** Nothing in the map says which stream a plan was made for. So at the first start after the upgrade the controller plans each
stored query again, and no task runs until it has. Planners differ between releases, so unequal plans prove nothing. `PlanFit` counts only what no planner could have done:
a column that is missing or has another type, one column read in place of another, or two columns in each other's places. Such a task is
`failing` for good, and its past results are refused too, since they are wrong. I first meant to look for the columns' names in the SQL, which needs no compiler.
`AS t(a, b)` can rename them, so that could have failed a sound task.

**Columns in each other's places.** The first check noticed them only if the two plans were equal but for their columns. That missed every query that an earlier release planned in
another shape (`AVG`, `IN`, a sum across partitions), and also swapped key columns in a plan of the same shape, since groups are planned in the key's order and the swap changes the gather.
`Lineage` now follows each column from the readings to the places that the query's text fixes: each column of the result, each condition, grouping and sort key. A plan is stale if a place has one
column where the new plan has another, and neither is in its right place anywhere. That last clause is for planners that move a term from a filter to a guard, which reorders one place but not all.
I thought of running both plans on made-up readings, but those would have to pass any `WHERE` and `HAVING`.

The jars of both earlier releases planned 6,000 random queries, and every fourth again for a stream with two columns or two key columns swapped:

| planner | sound plans | taken for stale | stale plans | missed at first | missed now |
| --- | --- | --- | --- | --- | --- |
| `7152a46` | 3,643 | 0 | 666 | 459 | 1 |
| `657357e` | 6,000 | 0 | 1,116 | 324 | 2 |

In those that are missed, the wrong column feeds only an aggregate that the result does not use. My first `Lineage` still missed 368, because it took the order of a window's groups as proof that the keys were in place.

**Cost.** An apply that is overtaken is compiled again, up to 32 times, and then gets 503. Results wait for the compiler once, after the upgrade.

**Tests.** `TicketTest.aPlanForAnEarlierStreamIsRefused` and `anEarlyContractAndTheEndOfItsMaxRateCannotBothBeApplied`, which fail when the controller ignores the ticket.
`StalePlanTest` stores eight kinds of stale plan. All fail without the check, and two with its first form.

**Commit.** `7e0762c`, and `eb2016a` for stored plans.
