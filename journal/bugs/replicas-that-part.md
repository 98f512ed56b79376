# A restarted replica parted from the others (B1)

**Found by** an independent test of replicas and disks, and again by one with random backlogs.

**How it showed.** After a clean restart, with a healthy status, one replica's spills had other bytes than its peers'. It then closed no more seconds. Later, readings of plugs 9000 to 9002 counted under plugs 301 to 303, labelled exact, or the loss of the leader ended the stream.

**Cause.** `ListedRows.mayHoldKey` sized its filter by an array's capacity: a power of two at a replica that ran on, and the exact size at one that had loaded a snapshot. A false alarm ends a run of rows, and the length of a run decides whether a tile opens. So weights, pages and offsets differed. `Spills.takeBack` took a recalled page that did not match for a repeat, and ignored it. The replica's floor then stayed behind, it freed other key ids, and the leader's ids named other keys there.

## The fix

1. The filter's size follows from the number of rows. It is the size that a replica of 0.3.0 had if it never restarted, so old logs replay as they did at such a replica. Sizing it by `size / 8`, as the finder tried, is as repeatable, but would have replayed old logs as no replica ever had.
2. Layout no longer matters to what a replica closes. A recalled page is read from the replica's own disk, and the entry's bytes serve only if that is damaged. When the log shows that a second has closed elsewhere, by the floor or by the leader's word, a replica calls back its own pages and closes it too. This mends replicas that 0.3.0 left with other spills, as long as no key has yet got another id.
3. The leader logs the outcome of each entry: how far it has closed, and a digest of the rows saved, the floor, and which key has which id (`Agreement`). A replica that differs applies nothing more, takes no snapshot, leaves its group and says so in the status. It keeps its disk, since the leader may be the wrong one.

## What lost

- *A digest of the whole state.* Replicas of 0.3.0 that differ only in layout would have been stopped at the upgrade, though they can give right answers.
- *Halting the node.* If the leader is the odd one, two of three nodes would halt at every start, and take all other streams along.
- *Staying in the group without applying.* The replica would count towards commits with a log that only the leader can read rightly, and could never trim it.
- *Letting the majority win.* Ids are the work of whichever replica led at the time, so two that agree may both be wrong. A person has to compare them with what was sent.

**A wrong guess.** The first random test, with scattered keys and restarts at every step, passed without the fix. The fault needs three things in one batch: a saved row, then an overtaken one, then enough rows to open a tile. The test now draws that shape.

**Searched too:** `Spares`, `OpenTile`, `PlacedRows`, `PackedKeys`, `expectedRows` and the key table's hints. None lets a capacity reach the state.

**Cost.** About 17 bytes an entry, a hash for each key that is added or freed, and one read of each recalled page at followers. A partition whose leader is the odd one stops until an operator chooses.

**Tests.** `ReplicasAgreeTest`. Without the first part, three of its four seeds fail, at rounds 1, 31 and 109. Without the other two, its other three cases fail. The seeded simulation now compares partitions' outcomes at every entry through part 3. `ReplicasAgree` also compares the whole states of partitions and of the control group at every eighth entry, and draws nothing at random. Those scenarios have too few keys for this bug, so `RandomBacklogsTest` puts the same check on a cluster with thousands, in small rooms. Without the first part, one of its three seeds fails, at entry 600. Sessions and kept messages are not compared.

**Not mended.** Blocks that a parted replica of 0.3.0 has already written under the wrong keys stay wrong at that replica.
