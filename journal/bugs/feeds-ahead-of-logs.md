# Restored feeds were believed past their logs

**Found by** an independent test of the operator's tools.

**How it showed.** Three running nodes were copied, `raft/` some seconds before `feeds/`, and all were restored. For 22 slides the nodes gave different exact sums, and every status was 200.

**Cause.** A feed skipped any slide that it already held, since every replica would compute it alike. That holds only within one history. The restored logs closed those slides again
with fewer readings, and each replica kept as much of the old history as its copy had caught.

**Fix.** Nothing that an earlier run left is believed past what the logs support.

| what | how |
| --- | --- |
| blocks, globals and results | A replay compares each slide with the stored one, and cuts the feed at the first that differs. Readers get no slide that the replay has yet to reach. |
| the same, where a snapshot skips the replay | They are compared with the sender's. |
| counts and rows | They are cut back to the safe mark at each start, and computed again. The controller drops a node's report of its feeds if the node has joined again since. |
| checkpoints | One that is past the safe mark is deleted. |

A cut is an empty file whose name says where older segments end. Truncating was not safe: empty slides share a record with the next value, so a power loss on all replicas could have lost them.

**What I passed over.** Cutting blocks at every start is simpler, but a peer may have taken a snapshot on the strength of them. Cutting once the replica has caught up is too late: the leader has closed new slides by then.

**Tests.** `RestoreTest` and `SlideLogDamageTest`. The first version of the former still passed with the checkpoints left in place, since one that is ahead is ignored. It takes a second restart to use it.

**Cost.** A restart seals every replayed block again, and computes a few seconds of counts and rows. A checkpoint from the last few seconds before a stop is lost, and its window is then loaded whole.

**Two gaps** were first only read in the code. Tests then gave wrong exact sums for both.

- The safe mark cannot pass the restored logs until all of a partition's replicas have started. But a node with only a value range could start later, and believed its counts up to the newer mark.
  Each [era](abandoned-history.md) now keeps the marks that it began with, and a directory that went on past that point cuts its counts back to them. `aRangeOwnerThatWasCopiedLaterAndStartsLateDropsItsLaterCounts` shows it.
- A comparison that the snapshot's sender did not answer was skipped. The snapshot is now declined, and offered again, unless the sender says that it lacks those slides. `norAreTheyWhereASnapshotSkipsThem` cuts the node off at that moment.

**What is left.** From reading the code: slides that the sender itself lacks are not compared, and counts are not cut if only `feeds/` is from later than the rest of a late starter's directory.
Blocks or results that no copy caught are [gone](rolling-backups.md).

First fixed in 69bc406f and bb279928.
