# An aggregate that nothing read failed a join

**Found by** an independent test of [globals after a join](globals-after-a-join.md). `SUM(100 / plug)` in a subquery failed every result once the query had a further join, though nothing read it.

**Cause.** A join's side is an inner task, which is planned before its reader and so gave all its aggregates.

**Options.** Passing a failure on in the rows needs a new format for them. Leaving out every unread column would stop tasks that read different columns of one subquery from sharing it.

**Fix.** Where an aggregate's argument can fail, `UnreadColumns` looks at what the finished plan reads, and the query is planned again with a constant for each other number. That repeats until no more are found, since one level's unread column may be all that read the last.

**Cost.** Such a query is planned once more for each level, and shares that inner task only with queries that read the same columns. A stored task keeps its plan.

**A sum can fail by itself.** The first fix looked only at arguments, so an unread `SUM` of a plain column that overflowed still failed the join. Any `SUM` now counts, and `norDoesOneThatOverflows` shows it.

**Test.** `JoinedGlobalsTest.anUnreadGlobalThatDividesByZeroFailsNothing`.
