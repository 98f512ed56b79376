# `outage` that was declared at going live held nothing

**Found by** an independent test of held seconds, on real processes. `657357e` does the same.

**How it showed.** A backfill of 70 s ended four minutes ago. One manifest then set `clock: wall` and added `outage`.
Nothing was held, the four minutes closed empty, and 10,000 of 10,000 readings for them were `late`. With `outage` declared during the backfill too, all were saved.

**Cause.** Without `outage`, `ClosedCounts` kept only the three counts that loans need. A usual count takes ten, or three that are live. So it was 0.
The [earlier fix](backlogs-that-are-not-held.md) kept a backfill's minute only if `outage` was declared already, and so did all its tests. But a manual clock never holds, so a backfill's manifest has no reason to declare it.

**Fix.** Under a manual clock, a partition always keeps 60 counts. Entries of `657357e` keep none, as before, so its logs replay to the same verdicts.

**Not done.** Keeping 60 under a wall clock too. An operator ends a hold by removing `outage` and adding it again, which works because the old counts are forgotten in between. That [lost backlogs too](outage-just-added.md).

**What it left.** Seconds of a backfill that `657357e` closed [had no counts](backfill-across-the-upgrade.md).

**Cost.** A backfilling partition keeps 57 more counts, and the accounts of any loans in those seconds. A stream that gains `outage` as it goes live now waits for the gap's readings, as the manual says.

**Tests.** In `OutageTest`, `aStreamThatGainsOutageAsItGoesLiveSavesTheBacklogThatFollowsItsBackfill` failed without the fix. `aStreamThatGoesLiveWithoutOutageForgetsItsBackfill` guards the other way to go live.
