# A backup of a history that was given up

**Found by** an independent test of the operator's tools.

**How it showed.** Backups A and B were taken of all nodes. The cluster went back to A and saved new readings. One node was then restored from B, and served B's rows as exact.
Where B had higher terms, the node never caught up, and kept a partition from having a leader.

**Cause.** Going back uses Raft's terms again, so two histories have different entries at one position, and log matching takes them for equal.

**Fix.** Going back takes a stop of the whole cluster, which the first controller afterwards notices, since it has not joined yet. The map then lists the first [generation](one-process-an-id.md) that each node joins with.
A disk with a lower one is from before the stop, and the node has run on another since. `DiskCheck` asks for that number before any replica is opened, and such a disk is emptied and refilled.
If no peer has joined either, a controller goes by what both other controllers' disks remember.

**Designs that I dropped**, none of them built:

| | why not |
| --- | --- |
| Terms from the clock, so that no two histories share one | Raft would mend the logs, but not snapshots or feeds. |
| A random id for each controller's time in office | Two snapshots of one running cluster have the same. |
| Empty any disk that is older than the listed generation | Restoring a rolling backup would empty every node but the last. |
| Refuse to start | An innocent old copy looks the same, and must be refilled unaided. |

**Tests.** `RestoreTest`.

**Cost.** A start takes one more round trip, or up to half a second while a controller is down and no other has joined. An innocent copy from before a stop of all nodes is refilled whole.

**What is left.** A node that is no controller, and is given such a backup while all nodes are stopped, is not noticed. Emptying it on the controllers' word could empty all three replicas of a partition
where the backups are merely of different ages. `RestoreTest.soItIsAtAnyOtherNodeWhileAllAreStopped` shows it. Nor is a disk noticed that has no `generations` file, as those of earlier releases have not.
`RestoreTest.soItIsIfItHasNoGenerationsFile` shows that, and is expected to fail: the node never catches up.

Fixed in bb279928.
