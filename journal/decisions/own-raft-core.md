# Owning Raft's rules

## The problem

[MicroRaft](replication-library.md) had lost its timers, storage, snapshots and flow control to our own code. What was left cost 838 lines of adapter on 11 internal classes, a faked clock and a patched quorum.
It [swallowed exceptions](../bugs/swallowed-raft-failures.md), committed on half of four voters, and decided when to send. Five voters and a shared tick would both have to work around that.

| option | outcome |
| --- | --- |
| Keep it | Every further change is another patch on its internals. |
| Take the consensus module of the shelved redesign (`a769cd5`) whole | It is the commit "Bring over the shelved redesign's Raft core and shared tick". Its tick pays only if proposals aim at it, and none does yet. Meanwhile it could hold each write back by 3 ms. |
| **Take its core, its swap and its damping of elections** | The core is 370 lines with no I/O. Left out: the shared tick, lazy commit notices and pulses, larger logs beside large snapshots, a table of timings of which four were used, and a second message for declining a snapshot. |

By itself the core gains no CPU: the redesign measured 1.01 cores before and 1.06 after. Each group no longer has a ring of 160 KB.

## What changed in the rules

- A commit needs a true majority, and the leader's own disk.
- A lone founder waits for the [guard](old-disk-guard.md) like any other replica. A lone voter sends nothing until its first entry is committed, since it leads before its term is on disk.
- A move had [a gap of two commits](votes-in-a-move.md) in which three of four voters had to be up. Now it is a *swap*, which is joint consensus for one replacement among an odd number: the half with neither the leaver nor the newcomer is a quorum too.
  From a swap, the next change may only drop one of those two or call it off. A replica that forgot the swap would allow any change, so the log and snapshots have a second version.

## A fault that the port uncovered

Without the shared tick, `aGroupMovesToNewNodesAndBackWithoutStalling` failed with a gap of 190 ms. I first took that for a test that was tuned to a tick of 36 ms. But 2 of 100 seeds had such a gap, and the rest had 18 to 22 ms.
A trace showed why. A replica stands early when one with a shorter log asks for its vote, and a removed voter keeps asking until it is deleted. When that request fell between a vote for the new leader and that leader's first append, the voter stood, and unseated it.
A replica now waits for the outcome of any election that it has voted in.

## On real processes

`bench faults` with 10,000 plugs and six faults gave no wrong result and refused no reading on either build.

Then three nodes and the sender shared one core for 100 s of `bench steady --window 30 --fill 0`. The two builds ran at the same time, on a core each, and changed cores between runs. The machine was busy with other work, so trust only the direction.

| elections won, three runs | `72fe113e` | own core |
| --- | --- | --- |
| 120,000 plugs | 56, 38, 66 | 20, 14, 35 |
| 400,000 plugs | 101, 50, 68 | 48, 33, 43 |

An earlier series ran them in turn at 200,000 plugs, each until it finished or gave up: 82, 40 and 38 against 16, 49 and 48. Each build kept up in one run of three, and the runs differed in length, so it showed nothing.
Neither series shows that fewer elections save more readings. The gain is presumably from the damping, which was not measured apart.

## The model

`models/raft.pml` has no messages: a node may take any entry that a leader ever wrote. It leaves out snapshots, old disks and the timing of writes. `RandomFaultsTest` has those, and passed 700 seeds with five voters of which two forget at once.

Simply given six nodes, it did not finish two terms in 40 s. Three changes made it fit. Nodes are sorted after each step, with their bits in every entry; sorting only those that no entry names was not enough.
A leader commits as soon as it can and forgets the answers, since a later commit only allows less. And electors are chosen among the willing alone.

| search, with logs of three entries | states | seconds | in CI |
| --- | --- | --- | --- |
| three nodes, four terms, votes one at a time | 69,318 | 4 | yes |
| four nodes, three terms, from three voters | 94,471; 1,026,092 before those changes | 6 | yes |
| the same, from four voters | 13,241; 453,515 before | 5 | yes |
| from three voters, with four entries (`-DLENGTH=4`) | 1,003,840 | 26 | no |
| six nodes, from five voters, two terms, any change | 524,913 | 24 | yes |
| the same with three terms, and only swaps | 14,774,003 | 866 | no |

All hold. The two outside CI used hash compaction, which can miss states: it missed 69 of the 524,913. Ten weakened variants each fail, four of them in a swap among five. Five voters with three terms and any change were not searched.
