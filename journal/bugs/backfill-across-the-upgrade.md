# A backfill by the last release left the gap before going live unheld

**Found by** the author of [an earlier fix](outage-declared-at-going-live.md), as what that left, and then reproduced on real processes.

**How it showed.** `657357e` backfilled 70 s that had ended two minutes before. After the upgrade, the streams went live with `outage`.
The gap closed empty, and 55,200 of 56,000 readings for it were `late`. It made no difference whether the backfill had declared `outage`.

**Cause.** That release kept no counts under a manual clock, so the usual count was 0. Nor did its entries note that the clock had been manual.

**Fix** (35d3ffee). The first entry that a leader writes after such a log begins with the sizes of the last 60 blocks (`Command.Recount`), so they are there even if that entry takes the stream live.
A partition whose slides closed before its clock was the wall's is known to have been backfilled.

**Not built.** Counting as the old entries replay: a replica that starts from an old snapshot would have fewer counts, and decide otherwise. Nor can each replica read its own blocks, since one may have a hole.

**A trap.** A closed slide lends what is left of its `max_rate` for as long as its count is known. The old release forgot a slide's loans as it closed, so the recounted slides could have lent the same allowance twice. They lend nothing.

**What stays.** Blocks that are deleted cannot be counted. That takes a `remember` of under a minute, and no task that needs them.

**Cost.** 60 reads of a block's header, once for each partition. A snapshot is 8 bytes longer.

**Tests.** In `StoredLogTest`, on a log that the release wrote: `aBackfillThatGoesLiveAfterTheUpgradeHoldsTheGap` failed without the fix, and `slidesThatClosedBeforeTheUpgradeLendNothing` fails without the guard.
