# A backup of a history that was given up

**Found by** an independent test of the operator's tools.

**How it showed.** Backups A and B were taken of all nodes. The cluster went back to A and saved new readings. One node was then restored from B, and served B's rows as exact.
Where B had higher terms, the node never caught up, and kept a partition from having a leader.

**Cause.** Going back uses Raft's terms and the control state's versions again, so two histories have different entries at one position, and log matching takes them for equal.

**Fix.** The histories are told apart before Raft sees them. A controller whose own process has yet to join begins an *era*: a random id, and the version that it follows. The map lists the last 16.
Every node keeps the eras and the latest version that it has seen in `provenance`. A directory has left the cluster's history if it knows an era that the cluster does not, or a version past the end of one.
It is *superseded* if its node has also joined since, on another directory, or is no member. Otherwise it is one of the copies that were restored together, and may hold the only copy of something.

| who checks | when |
| --- | --- |
| the controller | at each join. No partition is opened before that. |
| the other control nodes, from their own files | before a control node opens its replica, which must vote before anyone can join |

A superseded node takes no part, and its status says why. Once a survey shows a current copy of each of its parts on another node, it moves its data to `set-aside/` and is refilled. Nothing is deleted.
If all nodes were stopped, the others wait for its word, so no copy is current and it stays out until the operator acts. That is on purpose: it cannot be told which backup the operator meant.

Removals used to be remembered for good, and passed from node to node. A node that joins now keeps only those in the map, or a node that was added after the backup would bring back the removal of the one that it replaced.

## The first fix, which was undone

It (bb279928) emptied any disk from before the last full stop, if its node had since run on another. An independent test booted the three nodes of one partition with empty directories, as when volumes are not mounted.
Started again on their real disks, all three erased them: 7,470 of 10,000 readings were left, labelled exact. Its mistake was to ask whether the disk was *old*. Those disks are ancestors of the cluster's history, so they now pass.

| other designs, none built | why not |
| --- | --- |
| Terms from the clock, so that no two histories share one | Raft would mend the logs, but not snapshots, feeds or the control state that other nodes adopt by version. |
| A random id for each controller's time in office, with no version | Two snapshots of one running cluster have the same. |
| Set aside any directory that has left the history | Of copies that were taken seconds apart, all that are later than the controllers' would go. |
| Let any node judge | Had the control nodes once booted on old copies, the others would turn their real disks away. |
| Count a peer's whole feeds as proof that it holds the data | An empty replica's blocks are whole too. |

**Tests.** `AbandonedHistoryTest`. Before the fix its first case gave wrong sums, with the backup on a control node and on another.
`RestoreTest.intactDisksAreKeptAfterTheirNodesHaveOnceBootedWithoutThem` guards against the first fix's loss.

A throwaway test ran 40 seeds of ten random backups and restores, of all nodes and of one, on three to six nodes, and found nothing.

**An independent test of the fix** found that a later copy whose first join was admitted, but whose reply was lost, found itself listed at its second, and was taken for superseded.
Letting a listed process pass would have missed one that is killed at that moment, so a directory now notes each generation before it asks to join. `RestoreTest.aLaterCopyJoinsAlthoughItsFirstReplyIsLost` shows it.

**The same test found a loss that the fix had caused.** One node of three had been down, and the other two booted once without their volumes. The history went back to the first one's disk, and the two real disks were then set aside: 1,100 readings became 100.
Three repairs each left a form of it:

| repair | what was left |
| --- | --- |
| Let the real disks in, as the last release did. | Raft went by terms, and truncated their readings for good. |
| Set nothing aside unless two control nodes *witness* the era, by coming to it on directories that it follows from. | On six nodes the other three joined the slip, cut their counts back and erased later partitions. |
| Have a node that is ahead of an unwitnessed era wait. | A partition's nodes have no era, and `provenance` trails by a second or two. The stale history was still served. |

The cause was in the election, and [was removed there](two-empty-one-stale.md), along with the witnesses.

**A backup from 200 ms after the restored one** passed for an ancestor, and gave a wrong sum. No version could show it, since saving a reading does not move one. But its logs were not the trouble: their tail is in an old term, and Raft replaces it.
It was the counts and rows, which it believed up to the present safe mark. Every directory now believes those only up to the marks of the first era that it has not been in, ahead or not (029b62c7). `soIsABackupFromJustAfterTheRestoredOne` failed before.

**Cost.** Each node forces one small file every second or two, and once before it joins. A restarted control node opens its replica one round trip later. What is set aside takes disk until the operator deletes it.

## A node that was added after the backup

Started on its own disk *together* with the restored nodes, it undid the restore, or partitions said that they had lost readings. All 23 runs of six start orders failed. No era had begun, and three checks took that for leave:

| cause | fix |
| --- | --- |
| The other control nodes passed it, and its replica refilled them. | It waits while two of them started on directories that do not list it, and none knows it. A replica is placed only while two others answer, so one old disk cannot cause that. It goes by `identity`, which is written at once: `provenance` trails. |
| The controller judged its join by the state from before the era, and let it in with its logs as strays. | A node that is no member is told to wait until the era has begun. |
| The restored nodes asked the stranger who the members are, and took its removals and controllers. | They take only members from a node that their directory had not heard of, until it is vetted or has joined. |

I first had it withhold its identity once two nodes had said that they did not know it. That was too late, as they ask at its first ping. Two old copies then took its word that the third node was removed, and elected each other.

**Tests.** `AddedNodeTest`. The 23 runs now pass, and a throwaway test of one old copy, alone or beside an empty disk, passes as before.

**Cost.** Two old copies beside the added node wait until one is on its latest directory, or is removed. Before, that was a race that three runs of four lost. Emptying one of the two is no cure: in one run the partitions then hung.
Added nodes are now always set aside when the control nodes boot by mistake on copies from before them, where the quickest used to be let in. With or without this fix, partitions then waited once the control nodes were back on their own directories.

## What is left

The first three have a test in `UnnoticedRestoresTest` that is expected to fail.

- **A snapshot from the second or two after the restored backup.** Raft cannot replace what is in it, and in the test the node then waits for ever. Setting aside every directory that ends near the end of an era would catch it, but that is every backup that is made as the docs say.
  I tried that, for a directory whose node has run on another in a later era. The marked test passed, and `anOldCopyOfTheSameHistoryIsNotSetAside` failed: an ordinary old copy was set aside too. It would not help while the others wait for that node either, so I undid it.
  A fix needs each log to name its own history, as with terms that are never used twice, which changes the format of every log.
- **Two control nodes that were added after the backup**, started together with the restored ones. They know each other, so the fix above does not hold them. No rule can in every start order: if they and the one restored node that they know start first,
  the disks and messages are those of one node on an old copy, which must be refilled. The docs say to empty added nodes. From reading, one added node also passes if a restored one is restarted while it waits, having noted it as a member.
- **Copies of different ages that lack only the last seconds.** A partition learns of a loss from the safe marks, which trail. Decided results do not, but they do not show that a slide was closed: a result can be early, degraded, or exact by a tie. A partition that waited on a wrong guess would wait for ever.
  I tried it anyway: each era moved the results' marks up to what was decided, and partitions took those for closed. The marked test passed. But from reading, the first early result would then take the clock from a healthy partition, so I undid it. A run of the test of early results was stopped before it ended.
  It would take a commit in the control group that names each partition's closed slide before each result, for a restore that the docs call a last resort.

[Very old directories, and those of earlier releases](older-than-every-era.md), [wrong clocks](later-backup-after-a-wrong-clock.md) and [control nodes that boot on old copies](old-controllers-sweep.md), have their own pages.
