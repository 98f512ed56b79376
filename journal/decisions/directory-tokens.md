# Directory tokens in place of eras

**The problem.** Going back to copied directories uses Raft's terms again, so a directory of the history that was given up must be kept out before Raft sees it.
[Eras](../bugs/abandoned-history.md) inferred whether a node "had since run on another directory" from generations, versions, a list of unanswered joins and a ten-second doubt. Five journal files patch that inference, and four bugs were left:

| left open | why the inference failed | what ends it |
| --- | --- | --- |
| A copy from a second after the restored one, or one of an earlier release, hung its node or gave wrong results. | It looked like an ordinary old disk. | Every directory that its node has left is refilled, old or given up. |
| Two control nodes that were added after the copy undid the restore. | They vouched for each other. | A node takes nothing from a stranger that has not joined, and a control node does not vote while another does not know it. |
| After a wrong clock, a later copy made a healthy node exit. | Its generations were believed before it was judged. | Only a node that has joined can stop a process. A directory that is set aside forgets its generations. |
| Copies of different ages lost their last seconds unnoticed. | The marks trail. | Copies from different stops conflict. For copies of running nodes, [decisions say what was closed](#copies-of-running-nodes). |

**The rule.** A directory adds a random token at each start. The map lists, for each node, the token of the last directory that *caught up*. A directory that lacks it is older, and one that is past it is ahead.
Control nodes vote before there is a controller, so they keep each other's listed tokens and compare them both ways. [The manual](../../docs/internals/replication.md#copied-directories) has the outcomes.

## Designs

| | outcome |
| --- | --- |
| Every pair of nodes stores the other's token before it hears a message | On paper only. Each first contact costs a forced write, so a node with a hung disk is deaf to every restarted one. And a pair cannot tell which of them should give way: control nodes that boot on old copies would turn the others' real disks away. |
| Control nodes store each other's tokens before they vote | On paper only. A token that one peer has stored and the map never lists makes that peer accuse a good directory later. It would close the limit below. |
| Tokens alone, with no list of the control group's starts | Not enough. Snapshots of running machines share a token, so control nodes that boot on those would have the others delete every partition that was made since. `OldControlNodesTest` plays exactly that. |
| List a token at the join, and only an empty directory's once it is refilled | **Built first, and wrong.** See below. |
| Refuse every directory that has seen more than the map | Not built. Snapshots of running nodes are never of one moment, so past three nodes they would hardly ever start. |
| Let in an old directory that is an ancestor | Not built. A copy from a second later is an ancestor by its token, and two old copies could still elect a stale third. |
| **The controller judges by the map, and a token is listed once its directory has caught up** | Chosen. No node talks to more nodes than before. |

So one part of eras stays, as `Resumption`: the version and the marks that the control group went on from at each of its starts. That is a logged fact, like a leader epoch in Kafka. What was inferred from it is gone.
Its version still jumps by the clock, so that nodes which ran on hear of it and stop, but no directory is judged by comparing two histories' versions or generations.

## What I got wrong

- **An old copy displaced the real disk.** At first a directory's new token was listed at its join. Three nodes that started on snapshots of their current run passed, were told that they had lost readings, and then had their latest directories set aside.
  `RestoreTest.aPartitionWhoseCopiesAreAllOlderThanItsCountsWaitsForTheLatest` caught it. Empty directories were no special case after all: no directory is listed until it has caught up.
- **A directory that acts before it is listed has no token to be judged by.** The model found that in 46 steps. It is judged by the resumption and version that it forces to disk before it acts.
- **It must not take itself for listed once it has asked.** The model found that next, in 48 steps: power fails, the cluster goes back, and the directory passes.
- **The model passed with a safeguard taken out**, because of a slip in the model that blocked the node. Only the check that each weakened variant fails showed it.
- **A survivor may have heard of more than its log holds**, from nodes that ran on. After a removal the other control node then refused it. A removal declares what is given up, so it is no conflict.
- **A copy with a token, from just before its first join, was empty to itself and old to the others.** So it never gave way, and after a stop of all nodes they waited for good. One of 10,000 fresh seeds (8402132) took such a copy. It now tells them that it is empty, like a copy from a moment earlier.

## Bounds

A token is added only after the controller has passed the directory, and that answer says which is listed. So neither a crash loop nor a refused node that is restarted for ever pushes out a token that counts.
The model keeps no earlier token at all. The code keeps 64, for control nodes that have been down; one that holds an older token has nothing against the directory.
The map keeps the last 16 resumptions, and for each node the first since it joined, so at most 16 more than there are nodes.

## Copies of running nodes

These share a token. A later one is let in if its node has not run in this history and it was given no other groups, and believes its counts and rows only up to the resumption's marks. Its logs are sound,
since the [guard](old-disk-guard.md) let none of its groups go on without its word. **A guard that stops waiting for every voter must revisit `Standing.SAW_MORE`.**

Older ones can lack readings that a decided result has counted. A decision now says whether every partition had closed its slides, which the root knows and a result's label does not show. Each node is told those slides when it joins,
and a partition that lacks them waits. It costs one byte in a decision, and no commit. Decisions that rest on estimates say nothing, so there the marks must still do, a few seconds later.

## Checks

`models/directory-tokens.pml` holds in 3.5 million states, and fails without each of seven parts. `models/control-directories.pml` holds in 55,000, and fails without each of four. Both cover copies of stopped nodes only.
`DirectoryTokensTest` plays such copies, power loss at each moment of a start, and crash loops. `StoredDataTest` does the last at an upgrade from each release.
On four real processes, directories of all three releases were upgraded, and their copies gone back to. Mixed copies named their conflict, and given-up, old and empty ones were refilled, once through a kill.
In a throwaway simulation, 200 nodes served 1.1 s after a stop of all, and 0.9 s after one with two old disks, which alone were set aside.

## Cost

- An old disk from before its node's last start is refilled from nothing, and takes room in `set-aside/` until it is deleted. Before, only what it lacked was copied.
- Two such disks in one group now wait, like two empty ones. Before, they went on, and lost readings if the third was stale.
- Copies that were made in turn no longer start as they are.
- Control nodes that boot on old copies now stop the other nodes, which used to join and keep their logs unopened. If both were copies of one run and nothing had moved, the others do join, and are then refused when the real directories return.
- A start takes one more round trip and forced write before the node acts, and one more commit when it has caught up.

## What is left

- Every disk going back together is a restart, in every byte.
- Two histories that were *each* stopped between their election and the first noted join look alike to the control nodes. `TWO_HISTORIES_GO_UNNOTED` shows it in the model.
- After a stop of all nodes, a copy that knows none of the running nodes waits, and so do the control nodes that need it. That is also how a restore looks while its other nodes have yet to start, so no rule could do better. Emptying it ends the wait.
- A directory whose `lineage` is damaged is taken for an old disk, unchecked, and drops its counts and rows.
