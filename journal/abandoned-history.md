# A backup of a history that was given up

**Found by** an independent test of the operator's tools.

**How it showed.** Backups A and B were taken of all nodes. The cluster went back to A and saved new readings. One node was then restored from B, and served B's rows as exact.
Where B had higher terms, the node never caught up, and kept a partition from having a leader.

**Cause.** Going back uses Raft's terms again, so two histories have different entries at one position, and log matching takes them for equal.

**This is open. The fix below was built in bb279928, and undone.**

**The attempt.** Going back takes a stop of the whole cluster, which the first controller afterwards notices, since it has not joined yet. The map then lists the first [generation](one-process-an-id.md) that each node joins with.
A disk with a lower one is from before the stop, and the node has run on another since. `DiskCheck` asks for that number before any replica is opened, and such a disk is emptied and refilled.
If no peer has joined either, a controller goes by what both other controllers' disks remember.

**Designs that I dropped**, none of them built:

| | why not |
| --- | --- |
| Terms from the clock, so that no two histories share one | Raft would mend the logs, but not snapshots or feeds. |
| A random id for each controller's time in office | Two snapshots of one running cluster have the same. |
| Empty any disk that is older than the listed generation | Restoring a rolling backup would empty every node but the last. |
| Refuse to start | An innocent old copy looks the same, and must be refilled unaided. |

**Why it was undone.** An independent test of the fix stopped six nodes, and booted the three of one partition with empty directories, as when volumes are not mounted. Started again on their real disks, all three took those for superseded and erased them: 7,470 of 10,000 readings were left, labelled exact. The release recovers all of them.
That slip is likelier than the bug, and its loss cannot be undone. Ignoring empty disks would only have moved it to the second such boot. A next attempt must delete nothing until other copies are known to hold it, or set the directory aside.

**Tests.** `RestoreTest.aBackupOfAHistoryThatWasGivenUpIsRefilled` is expected to fail. `intactDisksAreKeptAfterTheirNodesHaveOnceBootedWithoutThem` guards the next attempt.
