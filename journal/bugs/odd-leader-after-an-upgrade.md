# An odd leader acknowledged batches that only it applied

**Found by** an independent test of the operator's tools, and left open by [the fix to salvage](salvage-of-replicas-that-differ.md).

**How it showed.** A replica that [0.3.0 had left with other keys](replicas-that-part.md) was elected after the upgrade. It answered `saved` for a batch. The other two then found that they differed, and stopped before that batch. An operator who trusted those two lost it.

**Cause.** An entry is committed once it is on two disks. The followers compare only when they apply it, and the leader never heard of that.

**Fix.** A partition with an entry or a snapshot of an earlier release is *unchecked*. Its first batch waits while the leader (`UpgradeCheck`)

1. commits two empty entries, of which the second has the outcome of the first,
2. asks its followers until a majority has applied both and found no flaw (`ApplyPoll`),
3. and commits `Agreed`.

The mark is part of the snapshot, so a restart neither skips the check nor repeats it. It used to end with the first entry of the new format, which any close could write. If the leader is the odd one, the partition stops as before, but the batch gets 503.

| option | why not |
| --- | --- |
| Check at every election | Each failover would wait for a follower to apply its log. |
| Acknowledge each batch once a majority has applied it | A second round trip for all readings, against a fault that only 0.3.0 makes. |
| Put the applied index in every heartbeat's answer | A resting group has one only every 320 ms. |

None of these was built.

**Cost.** Three commits and a round trip for each partition's first batch after the upgrade. A byte in the snapshot, one command, and two messages between replicas.

**Tests.** `ReplicatedPartitionTest.aLeaderThatWasLeftWithOtherKeys…` fails without the second step. It replaces a marked case of `ReplicasAgreeTest`, which applied its batch to two machines by hand, and so had no leader that could hold it back. Beside it, one follower is odd or down, and batches are saved in order within 100 ms.

On real nodes we parted a replica under 0.3.0 and had it elected. Before the fix the batch got 200, and after it 503. With a sound leader it got 200, and the odd replica stood aside.

**A wrong guess.** The first run showed no fault in either build. It had not waited for a snapshot after the parting, and a log that the new release replays comes out the same everywhere.
