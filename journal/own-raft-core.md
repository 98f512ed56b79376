# Owning Raft's rules

## The problem

[MicroRaft](replication-library.md) had lost its timers, storage, snapshots and flow control to our own code. What was left cost 770 lines of adapter, six `impl` classes and a faked clock.
It also decided when to send: an append at each proposal, and a commit notice at each commit. [One envelope a tick](one-tick.md) needs both decisions.

| option | outcome |
| --- | --- |
| Keep it, and hold its messages back in the adapter | Not built. Its follower state would still say that they had left. |
| **Write the rules** (`d6b6ab4e`) | 370 lines. The module lost 360, and a dependency. |

The 102 consensus tests passed unchanged at the first run, and so did 600 seeds of `RandomFaultsTest`. The stored log did not change.

**By itself it gains no CPU.** Voltline's load took 1.01 cores and 4,271 sleeps a second before, and 1.06 and 4,258 after, in single runs on a busy machine, without the compiler's threads. I had expected a tenth.
Each group no longer has a ring of 160 KB.

## What changed in the rules

- A commit needs a true majority. MicroRaft took half of four, which we had patched for a leader's first commit.
- The leader's own disk is part of the commit rule. It used to be enforced by holding back followers' answers, which also held back the next append.
- A lone founder waits for the [guard](old-disk-guard.md) like any other replica.
- **A lone voter could make its learner diverge.** It needs no other vote, so it led before its term was on disk. After a power loss it led in the same term again, and wrote
  another entry at a position that the learner already held. I saw this while writing down why each message waits for the disk. `MembershipTest` then showed "replicas disagree". It now sends nothing until its first entry is committed.
  From reading the adapter, the old code had the same fault. A cluster never has a group of one voter.

## Replacing a voter

A move had [a gap of two commits](votes-in-a-move.md) with four voters, two of them in one zone. Joint consensus closes it, and for one swap among an odd number it is a single extra case:
the half that contains neither the leaver nor the newcomer is a quorum too (`4cef1d08`). To the guard it is still just four voters.

The price is one more rule. From a swap, the next change may drop only one of those two, or call the swap off. I first meant not to store the swap, since a replica that forgets it only asks for more votes.
But it would also allow any next change, and the model shows that this loses entries. So the log and snapshots have a second version.

## The model

`testing/models/raft.pml` has no messages: a node may take any entry that a leader ever wrote, and an answer may be counted at any later time.

| | states |
| --- | --- |
| three nodes, four terms, three entries, votes one at a time | 86,545 |
| four nodes, three terms, changing members from three voters; from four | 1,026,092; 453,515 |

Nine weakened variants each fail, among them Raft's Figure 8, the change of members before a term's first commit, and MicroRaft's half of four.
My first version wrote each choice of node, term and index out as a macro. It checked twice as fast, but took 41 s to compile, once for each variant. Choosing inside an atomic step compiles in 3 s.

It leaves out snapshots, old disks and the timing of writes, so it could not have found the lone voter's fault. `RandomFaultsTest` has those.

## A tick's steps, and the log's limits

This left the manual when that was shortened, and describes the build at `2007bac9`.

All nodes tick together, every 36 ms and at each whole second, when slides close. A tick costs the same for one partition as for many:

1. Each partition that the node leads makes one entry of the batches that have come.
2. Each peer gets one envelope, with those entries and the heartbeats.
3. The node forces its own entries and its peers' in one write, and answers each peer once.
4. Leaders apply their entries and give their verdicts. Followers apply them a tick or two later.

The Java client sends just before each tick. A close or a decision is committed and applied everywhere at once. Nor does a batch wait for a tick
if 16,384 rows have gathered, or if its sender is alone and waits for each reply.

The log's memory is measured in units. A unit is 1/32 of the largest heap, divided by the node's groups, or up to four times that where snapshots are large, and from 2 to 32 MiB. It shrinks to 256 KiB as the heap's budget runs out.

| | |
| --- | --- |
| a command | 32 MiB |
| proposed and not yet applied, for each group | 2 units, 32 MiB or about 4,000 commands; then `overloaded` |
| committed and not yet in a snapshot | 3 units or 16,384 entries; then a leader refuses commands and a follower stops taking them |
| log between snapshots | about 8 MiB, or four times the snapshot's size, up to 1 unit; or 4,096 entries |
| log kept in memory behind a snapshot | 5 s of it, or what a live follower needs, up to 1 unit |
| an append, or a part of a snapshot | 2 MiB, one at a time for each follower |
