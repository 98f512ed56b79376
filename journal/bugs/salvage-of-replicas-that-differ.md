# Salvaging sound replicas counted readings under other keys

**Found by** an independent test of the operator's tools. A replica that [0.3.0 had parted](replicas-that-part.md) was elected after the upgrade, and saved a batch. The two sound replicas said that they differed, and were salvaged. That batch then counted under plugs 301 to 303, not 9000 to 9002.

**Two causes.**

1. A replica checks itself against the outcomes of earlier entries. Just after a start from a snapshot it has none, so the leader's first batch was applied unchecked.
2. Salvage replayed every entry under the log's last index. No outcome then matched the leader's, and the check never fired.

We mended the first alone, and the finder's script still failed.

**Fix.** While a partition is as an earlier release left it, its leader commits an empty entry before it takes a batch. A copied log keeps its indexes. Salvage says when a copy stops for differing, and from which time it lacks readings.

**Left open, and [fixed later](odd-leader-after-an-upgrade.md).** The odd leader still acknowledges the batches of the moment before the others step aside, and only its own copy has those. A follower confirms an entry when it is on disk, not when it is applied. So the finder's script still fails: that second is now empty, where it had other keys. Waiting for a majority to apply the first outcome would cure it, but followers do not report that.

**Tests.** `StoredLogTest.theFirstBatchAfterTheUpgrade…` and `ReplicasAgreeTest.aCopyOfItsLogStopsThereToo` each fail without their part. `itsLeaderSavesNothingThatItLacks` was marked.
