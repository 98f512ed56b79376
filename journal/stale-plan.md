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
a column that is missing or has another type, one column read in place of another, or plans that differ in nothing but their columns. Such a task is
`failing` for good, and its past results are refused too, since they are wrong. I first meant to look for the columns' names in the SQL, which needs no compiler.
`AS t(a, b)` can rename them, so that could have failed a sound task.

To rule that out for `PlanFit`, the jars of `657357e` planned 5,000 random queries, and those of `7152a46` the 1,132 of them that they accept. None was taken for stale.
It misses a stale plan that reads the right columns in each other's places, if this release also plans that query in another shape.
`StalePlanTest.swappedColumnsAreNoticedInAPlanOfAnotherShape` shows it, with a list of `OR`s standing in for an older plan of `IN`, and is expected to fail.

**Cost.** An apply that is overtaken is compiled again, up to 32 times, and then gets 503. Results wait for the compiler once, after the upgrade.

**Tests.** `TicketTest.aPlanForAnEarlierStreamIsRefused` and `anEarlyContractAndTheEndOfItsMaxRateCannotBothBeApplied`, which fail when the controller ignores the ticket.
`StalePlanTest` stores six kinds of stale plan, and all six fail without the check.

**Commit.** `7e0762c`, and `eb2016a` for stored plans.
