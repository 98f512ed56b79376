# A task from the first release kept its order of ties

**Found by** a reading of [the earlier upgrade's notes](stored-plans.md), which left it. The jars of `7152a46` then showed it: with `GROUP BY rack, site ... LIMIT 1`,
their plan picks by `site`, the stream's first key, where the docs promise `rack`.

**Cause.** A task keeps its stored plan. The order of `GROUP BY` is not in that plan, for a `LIMIT` in a subquery at least, so the earlier upgrade could not mend it.

**Fix.** The controller now [plans each stored query again](stale-plan.md), and the new plan says which columns break the ties. A `LIMIT`'s rows have their keys first in every
release, so those column numbers hold for the stored plan too. `TieUpgrade` adds copies of them before the `LIMIT`, sorts by them, and drops them after it, so no feed
changes shape. The copies are null up to the last decided result, so none of those is revised. A plan whose keys are in order already is left alone.

**Checked.** Of 1,132 random queries that `7152a46` planned, 59 were changed, none of them before the seam. After it, 31 of those with a `LIMIT` differed from today's plan without the
upgrade and 10 with it: 8 overflows and 2 last bits of a mean of `DOUBLE`s. That comparison left out the queries whose old global sum overflowed.

**Not mended here.** Those overflows and last bits. They seemed to need wider columns in the rows feed, or other counts, which have no history. I designed a successor, a second task under the same name
that takes over at a slide while the first one's results expire, and did not build it. If the old task runs on, the upgrade doubles its heap for `retain`, up to a year, and may stop both.
If it does not, placement, repair, retention, splits and snapshots must all keep feeds that nothing writes, and a subscriber's changes must cross the seam.
The sums were [mended another way](stored-sums.md). Adding the task again mends the rest.

**Cost.** An upgraded `LIMIT` reads `window_end`, so it keeps its input rows once more.

**Tests.** `FirstReleasePlansTest` runs plans that `7152a46` wrote. Its two cases of ties assert that the stored plan gives another answer.

**Commit.** `eb2016a`.
