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

**What is left.** These come from reading the code, and take copies that were not made at one moment.

- The safe mark cannot pass the restored logs until all of a partition's replicas have started. A node with a value range but no partition of that stream can start later, and then believes its counts up to the newer mark.
- A comparison that the snapshot's sender does not answer is skipped.
- Blocks or results that a restored snapshot names, but no copy of `feeds/` caught, are gone. The nodes answer 503 and name the feed. `RestoreTest.nodesServeAgainWhereNoCopyCaughtWhatASnapshotNames` has since shown it, and is expected to fail.

Fixed in 69bc406f and bb279928.
