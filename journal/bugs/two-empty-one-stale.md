# Two empty replicas elected a stale third

**Found by** independent tests of the [restore fixes](abandoned-history.md), in four forms.

**How it showed.** One of three nodes had been down. The other two booted once without their volumes, and elected it. Every node served its old data as exact: 100 readings of 1,100.
When the real disks returned, its higher term truncated their logs.

**Cause.** The [old-disk guard](../decisions/old-disk-guard.md) lets a replica vote once every other voter has said how far it has got. That finds whatever *one* disk forgot. Two empty replicas took each other's "nowhere" for such a word,
although they are a majority, and may have committed anything without the third.

**Fix** (b7caea54). A replica is *blank* if it started with no log on a directory that is newer than its group, until it has caught up. Its answers say so, and to another blank replica they count as none.
The case is then one that the guard had already: a voter is missing, and the replica waits for its disk or for `surety remove`. The stale node is never elected, so no term is raised, and one real disk is enough to go on.
A replica with a log still takes a blank one's word, or a single lost disk would stop its group.

This replaced the *witnesses* of an era, which caught the same slip for the control group only, and only after it had been served. They had caused a hang of their own: after a restore from running copies no control node was a witness,
and the other nodes waited for ever, as an independent test of upgrades found. A control node that led before it had joined could have done the same. Their advice to move away the directories "that have served without this one" went too: past three nodes, it named intact ones.

| other designs, none built | why not |
| --- | --- |
| Refill at once if the survivor stayed up | It cannot tell two dead peers from a cut, behind which they went on. A follower also lacks the last entries that its leader committed with the other. |
| Refill at once if the survivor led | The same cut. And of three nodes each leads a third of the groups, so the cluster would wait anyway. |
| A command to accept the loss | `remove` already means "give up what only that node held", and keeps that node's disk out for good, untouched. |

**The removal first wedged the cluster**, as an independent test found, if the surviving control node was behind and the other nodes had kept running. Nodes take the control state from each other by version alone, and theirs was higher than the survivor's.
So even the control nodes took the given-up state, and nobody heard of the removal. An era now begins at a version that it takes from the clock, above any that an earlier history has reached. The running nodes get its map, [stop, and join again](old-controllers-sweep.md).
A survivor that had only been cut off began no era, as that test suspected and mine showed, so the removal of a control node now begins one.
Ordering states by era instead would have put one in every ping, lease and ticket. With a clock that is behind, the old wait is back until the versions pass.

**Tests.** `EmptyDisksTest`, `OldDiskTest.twoEmptyDisksDoNotElectAStaleThird`, and the simulation's fault `TWO_DISKS_NOT_MOUNTED`. The four scripts pass on real nodes, one without its step that used the slip's results.
The fault first failed one seed of 320, by a mistake of its own: a periodic backup replaced the real disks with the empty ones.

**Cost.** Two machines that are lost together can no longer both be refilled under their own ids, even if the third is current. One must be removed, and a node with a new id added. Four tests that did the former now do the latter.

**What is left.** Two *old* copies beside a stale node look like a restore, and are taken for one. After the removal, the other emptied node's real disk is an old disk like any other, and gives up what the third lacked. The removed node's disk still has that.
A `remove` that was refused late [had already let the third be elected](refused-remove.md). From reading: if a blank newcomer is a fourth voter when another disk is emptied, no removal is allowed.
