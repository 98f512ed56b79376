# A hold reloaded a median's window (B78)

**Found by** an independent test of medians. With 60 million readings in the window, results were up to 24 s late in a hold.

**Cause.** Operators were forked through their checkpoint. Quantiles, extremes and distinct counts have none, and nor has any grouping but by the whole key. So each fork read the window again, at the hold's start and at each return.

**Fix.** A fork copies state in memory. `Copyable` is that much of `Restorable`, and groupings copy their numbers. Checkpoints for these were the other option, but would write a whole window to disk again and again.

**Cost.** The copy is made in one step on the partition's loop. Its heap was already reserved. A window that holds a reading whose expression failed is still read again.

**Tests.** `KeyedOperatorsTest.aForkDoesNotReadTheWindowAgain` failed in all four cases. Each of that class's 300 random scenarios now also forks, and compares every later result.

## The first case then gave no results at all

In two reruns all 39 results of the hold were late, by up to 44 s, which is worse than when it was found. The guesses were coverage, and want of heap for the copy.

**Cause.** The status showed 3,080 silent homes, where 80 owed anything. The other 3,000 were the loaded history's, which had stopped before `outage` was added. The rule for holds had written them off, but [the cure of B56](first-homes-of-an-outage.md) kept seconds open for them all the same, so the task could not reach its `min_coverage`.
The condition for that had been there, and went out with [the change for replaced homes](coverage-of-homes-with-no-rows.md#what-lost).

**Fix.** A key that is written off does not make its home silent. **Cost:** if it resumes while cut off, its backlog is late, as in 0.3.0.

**Test.** `EarlyCloseTest.homesThatLeftBeforeOutageWasAddedAreNotWithheld` had 600 silent homes for 100.
The first case now passes: one result of 39 was late, by 0.3 s, on three cores shared with simulations and tests. That is one run.
