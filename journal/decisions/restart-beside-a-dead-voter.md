# Restarting beside a dead voter

## The problem

The [old-disk guard](old-disk-guard.md) made a starting replica wait for every other voter. On nine real nodes, one was lost and its neighbour was restarted cleanly 10 s later. Every result stopped until a person removed the lost one.
Five voters would not have helped for long: each restart beside a dead one cost another voter, and two empty disks waited for each other for ever.

The guard had to stay as strong as it was: fewer than half of the disks may forget at once, *and* any number of nodes may be silent meanwhile.

## What cannot be done

**One of three, after a crash.** A has lost touch with R and C. In one world C died then, and R crashed. In another, R and C went on behind a cut and acknowledged a reading, C died, and R's disk went back to the moment of the cut.
A and R hold the same bytes in both. If they go on in the first, they lose the reading in the second, with one disk forgetting. No lease or timer helps, since R itself ran on.

**Two of five at once, beside a dead third.** The same, with R, S and C on the far side, and both disks going back. So a stop of all nodes needs all of them back, or a removal, however many voters there are.

## Five voters

| option | outcome |
| --- | --- |
| Hear any three others | The model loses a commit. The unheard fifth leads, and holds an acceptance that was forgotten. |
| Hear three that include the leader, as Viewstamped Replication does | The model loses a commit. The fifth is a candidate, and holds a vote that was forgotten. |
| Follow without a vote until a new entry is committed without it | Safe on paper, with no change to votes. But it costs a commit, and an earlier process that is still running could go on voting for the fifth. |
| Leave the group and join it again | On paper only: three commits, and a group of four meanwhile. |
| **Hear a leader and its quorum, and let votes carry generations** | Chosen. One round trip, and nothing stored. |

The idea is the crash vector of Michael, Ports, Sharma and Szekeres (DISC 2017). A quorum without R that is in no later term than its leader shows that no later one had been elected. Whoever is elected afterwards needs one of their votes,
learns from it of R's start, and drops R's old vote. So acceptances need no vector, and the path of a commit is unchanged.

Two more rules matter only when two disks forget:

- An answer counts only if its sender knew of every start that the asker knows of. **The old guard lacked this, and was unsafe for five voters.** R accepts an entry and forgets it. C answers R, and then accepts it too. The leader commits, forgets, and answers R.
  R has now heard everyone, and nobody mentioned the entry. 700 seeds with two forgetful disks had not met it.
- A later answer lowers the bound only if the answers would again be enough. Or a leader that had lost its disk would release R from what the silent fifth holds.

## Three voters

At SIGTERM a replica stops taking part, forces its log, and tells *one* peer where that ends. Any later process needs this keeper's word before it takes part, so the keeper knows which one is the first. It repeats the farewell to that one only.
If the disk reaches that far, it has forgotten nothing.

| variant | outcome |
| --- | --- |
| Tell both peers | The model elects two leaders in a term: each peer vouches for another process. |
| Let it serve until the node has caught up, so that a crash in between is forgiven | The model loses a commit. |
| Store it, so that it outlives the keeper's restart | An old disk at the keeper brings a spent one back. |
| Let an old or empty disk take the farewell as its bound | Safe for the log. Left out, since the dead node may hold the only other copy of its feeds, and such a disk is often a volume that was not mounted. |

The keeper is the voter that was heard last. The farewell lapses when the voters change, since the new ones would not need the keeper. A stop is still a crash in every other way, so recovery keeps its one path.

## What leaned on hearing everyone

- **One process for each id.** The fifth voter may still hear the earlier process. The vector tells it better before it can lead, and it passes that to `Holders`.
- **`Standing.SAW_MORE`** trusts that no group went on without a late copy's word. Both new ways need a replica that is already past asking, and going back stops them all. So the first to recover has still heard everyone.
- **Control nodes compare directories** with a majority of the others, which of three is both. A keeper's word is now enough if the two agree, since no other history can have begun while it ran.

## Checks

`models/guard.pml` has two terms, and no change of members. `RandomFaultsTest` has those changes.

| search, with two candidacies unless it says otherwise | states | in CI |
| --- | --- | --- |
| three voters, two starts, one after a farewell | 655,839 | yes |
| the same with two farewells; with three starts | 2,109,877; 9,198,859 | no |
| five voters, two starts that both forget | 1,810,507 | yes |
| the same with three candidacies; with the first earlier process running on | 7,396,205; 4,798,948 | no |
| five voters, one start beside its earlier process, three candidacies | 562,667 | yes |

All hold, and eleven weakened variants fail. With no limit on candidacies, five voters did not finish in 15 million states. The first model of the earlier process agreed to everything, and failed for that alone: a process that votes twice breaks plain Raft too.

Three precautions could be taken out without a failure at these sizes, and stay on the strength of the argument: that answers pass on other nodes' generations, that a farewell is not stored, and that a starting replica keeps none.

## What is left

A node that is stopped in the moment of a swap, or before it has caught up, leaves no farewell. Neither does one whose keeper is the node that then dies.
