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
A restore puts a backup on every control node, and this slip does not. So nothing is set aside unless two control nodes came to the era on directories that it follows from. The real disks stay out, untouched, and their status says how to go back to them.
`realDisksAreNotSetAsideAfterOneBootOfTwoNodesWithoutThem` shows it. I first let them in, as the last release did. Raft then went by terms, and truncated their readings for good in both cases of that test; the release had kept them in the independent one.
A test of that repair, on six nodes, found that the other three joined the slip. They cut their counts back and erased later partitions, so after the documented cure a sum was 100 of 1,100, labelled exact, where the release was right.
A node that is ahead of an era with no witnesses now waits to join it. `otherNodesTakeNoPartInThatBoot` failed before.
My first version passed its one seed and failed on real nodes: it asked the committed map, and the first joins share a change with the era's beginning. Two seeds of six show that.
A second start of the control nodes is witnessed, which is the way on if their disks are gone, so a second such boot is not caught.
The same test found two more forms, both still open. On a partition's nodes there is no era: the stale node is elected by the empty two, and its term truncates the real logs when they return.
And if the three stopped within a second or two, `provenance` does not show that the real disks are ahead. The root is that an empty node votes once it has heard from all the others, even if only a stale one has any log.
Until the operator acts, the cluster serves the stale disk's history. That cannot be refused, since it is also how two lost machines are replaced.
`UnnoticedRestoresTest.aStaleNodeBesideTwoEmptyOnesIsNotTakenForCurrent` shows the wrong sums, and is expected to fail.

**Cost.** Each node forces one small file every second or two, and once before it joins. A restarted control node opens its replica one round trip later. What is set aside takes disk until the operator deletes it.

**What is left.** These pass unnoticed: a later backup that an earlier release wrote, which has no `provenance` (`aBackupWithNoProvenanceIsRefilledToo` is expected to fail); one that was taken within a second or two of the one that was restored (so is `UnnoticedRestoresTest.aBackupFromJustAfterTheRestoredOneIsRefilled`, which shows a wrong sum at 200 ms, and none at 5 s);
and one whose node's clock was later then than at any start since, as "joined since" compares generations.

An independent test also started a node that had replaced another after the backup, on its own disk, *together* with the restored ones. It refilled them, and the restore was undone.
Before an era has begun, that cannot be told from two old disks, which must be refilled. So the docs now say to empty such a node. If it starts later, it is set aside.
`UnnoticedRestoresTest.aNodeThatJoinedAfterTheBackupDoesNotUndoTheRestore` is expected to fail. The given-up results came back with all of three seeds, and with two of them some partitions also waited for lost readings.

Control nodes that boot once on copies from before a partition was *moved* make its new hosts delete it, since only what is newer than the map is spared. If all three replicas had moved, and none to a control node, no copy is left.
`aMovedPartitionOutlivesOneBootOfTheControlNodesOnCopiesFromBeforeTheMove`, in the same class, is expected to fail. My first version moved two replicas to control nodes, whose returning disks brought them back, and so showed no loss.
