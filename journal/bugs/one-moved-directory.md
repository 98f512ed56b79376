# Moving one directory doubled the messages in flight

**Found by** an independent test of [the seals](sessions-that-went-back.md). 0.3.0 did not have it.

**How it showed.** Meters had a PUBREC, and all nodes were stopped. One node's directory was copied to a new disk. After the start, each resend counted twice.

**Cause.** The first controller went by its own seal alone, and took its copy for a return of the whole cluster.

**Fix.** Control nodes already compare their directories before they vote. Each now says there whether it is on a copy. A controller on a copy ends no era if it matched a directory that has data and is the original. That one would have seen the cluster run on, and the comparison would have failed. There is no further call or wait, and a controller on its original acts as before.

| option | why not |
| --- | --- |
| Ask for the seals before the first commit | A new wait and a new way to fail at every start, for what the comparison can carry. |
| Demand a majority of originals | Moving two nodes of three would always double. The manual's way back puts every copy back, so one original rules it out. |
| Count an empty directory as an original | It has no broken seal, but it has seen nothing either. |

**Cost.** One field in a message between nodes. A return that skips the manual's `touch`, and leaves one control node on a snapshot or on an original that has not run since, is now never noticed. It was when another node became the controller.

**Tests.** `SessionGroupsTest.aResendIsKnownIfOnlySomeMoveAtEachStop` failed before, for one node and for two. It replaces the marked `orOneAtEachStop`, and checks after every stop. `anEmptyDirectoryDoesNotHideThatTheOthersWentBack` guards the other side.

On three real nodes, six meters each sent a pulse at QoS 2 before each stop. Half of them set the DUP flag afterwards.

| while all were stopped | right count | before | now |
| --- | --- | --- | --- |
| nothing, or a move of one or two nodes without the first | 1 | 1 | 1 |
| a move of the first node, alone or with either other | 1 | 2 | 1 |
| a return to copies, also with one node emptied | 2 | not run | 2 |
| a return to the originals, with `seal.broken` | 2 | not run | 2 |
| the same without it | 2 | not run | 1 |

## What stays

In each pair the nodes have the same disks and get the same bytes: a PUBLISH with the DUP flag, whose id and content the session holds. On the left it is a resend. On the right it is a new, equal pulse whose first send was lost.

| must count once | must count twice | we count | marked test |
| --- | --- | --- | --- |
| The cluster is stopped for an hour. | It runs on copies for that hour, releases the id, and returns to the originals, which nothing wrote to. Snapshots are alike. | once | `soItDoesAfterAReturnToSnapshotsOfTheDisks` |
| All directories are copied, and the originals thrown away. | The originals first run on, and release the id. | twice | `aResendIsKnownAfterAllNodesMoveToCopiesAtOnce` |
| Two replicas are lost while the third is down. | They first commit the release. | twice | `aResendIsKnownAfterMostReplicasAreGivenUp` |

Only a witness outside the directories could tell the first pair apart. A node on a copy cannot mark its original, which may be unmounted or on another machine. A file elsewhere on the host goes back with a machine's snapshot, and is lost with a container. MQTT gives a client nothing to carry but the packet id. So the operator stays that witness.
