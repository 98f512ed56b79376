# A hold reloaded a median's window (B78)

**Found by** an independent test of medians. With 60 million readings in the window, results were up to 24 s late in a hold.

**Cause.** Operators were forked through their checkpoint. Quantiles, extremes and distinct counts have none, and nor has any grouping but by the whole key. So each fork read the window again, at the hold's start and at each return.

**Fix.** A fork copies state in memory. `Copyable` is that much of `Restorable`, and groupings copy their numbers. Checkpoints for these were the other option, but would write a whole window to disk again and again.

**Cost.** The copy is made in one step on the partition's loop. Its heap was already reserved. A window that holds a reading whose expression failed is still read again.

**Tests.** `KeyedOperatorsTest.aForkDoesNotReadTheWindowAgain` failed in all four cases. Each of that class's 300 random scenarios now also forks, and compares every later result.

## The first case still fails

Its one rerun, on three cores shared with simulations, gave no result during the hold: all 39 were late, by up to 44 s. That is worse than when it was found, and looks like a task that waits, not like a reload. It was not traced, and its control was not run.
The guess is coverage: the 20,000 loaded plugs stop before the hold, and homes that left lately are withheld since [the cure of B56](first-homes-of-an-outage.md). Want of heap for the copy has not been ruled out.
