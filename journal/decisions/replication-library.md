# The replication library, and how much of it to use

> **Overturned.** Surety [has its own Raft core](own-raft-core.md) in place of MicroRaft.

## The problem

Every reading passes through a replicated log, so its cost counts against one core for three servers. A leader's failure
stalls every result, and the whole budget for that is 600 ms. The code must also run in a seeded simulation.

## Which library

The starting design measured three, on three 2-core servers. I did not repeat the comparison.

| the starting design's figures | Ratis 3.3.0 | SOFAJRaft 1.4.1 | MicroRaft 0.9 |
| --- | --- | --- | --- |
| flat out, MB per CPU-second | 15 | 30 | 94 |
| 48 groups, 20 MB/s: cores a server, commit p99 | 1.96, 1,211 ms | 1.72, 35 ms | 1.08, 5 ms |
| 48 groups, leader paused: worst stall | over 2 s | 673 ms | 434 ms |

MicroRaft also lets its clock, executor, store and transport be replaced, which the simulation needs.

## How it is used

The plan was to keep MicroRaft's timers and run its clock 20 times fast. After reading its source I kept its decisions
(votes, log matching, the commit rule, membership) and took over all timing. The price is that `RaftCore` calls public
methods of its `impl` classes, so the version is pinned and an upgrade needs the fault tests.

| what MicroRaft 0.9 does | what we do |
| --- | --- |
| timers in whole seconds, for each group | one 20 ms tick for the node; heartbeats to a peer share a message; a node's own pauses do not count as a peer's silence |
| `flush()` blocks, heartbeats included | nothing blocks; votes and acknowledgements wait for a shared log, and heartbeats are answered at once |
| resends an unanswered append on a timer | a heartbeat names the awaited append, and only an answer that shows it lost causes a resend |
| backs off one entry at a time, and never lowers a match | a rejection carries a hint and resets the match, so an emptied node rejoins under its own id |
| snapshots at fixed indexes, on the heap, dropping the log at once | it is given only marks; our files hold the state, and memory is trimmed after they are durable |
| installing a snapshot visits every skipped index | the core is rebuilt, as at a restart |
| a replica stops when it applies its own removal | no change is labelled a removal, so a node can be added again |
| learns no term from a refused pre-vote | we do; without that a test's two live replicas never elected a leader |
| commits on two of four voters | a leader's first commit needs three; see below |
| logs exceptions and carries on | failures in our callbacks and in [its message handlers](../bugs/swallowed-raft-failures.md) halt the node |

## Two of four is not always enough

With an even number of voters MicroRaft commits on half, since every election needs more than half. That holds within one
set of members, and fails across a change. Leader A of A, B, C and D appends D's removal and is cut off. D is elected, and commits with B alone.
A and C are a majority of A's three, and C has nothing newer, so A is elected and overwrites what was acknowledged.

Every move of a replica passes through four voters, yet no seeded run had met this: it takes two cuts, the second within a round trip of
an election. It was found by reading `logReplicationQuorumSize`, and `MembershipTest` then lost acknowledged commands on its first run.
Once three of the four hold an entry of the new term, no older log can win under any members one change away. So only the
first commit needs three, which costs no availability: the election just needed three as well.

## Who stands first

Longest gap between commits after the leader is killed: `FailoverTest`, 300 seeds, simulated forces of 1-8 ms.

| | median | p99 | worst |
| --- | --- | --- | --- |
| random timeout of 180-360 ms | 265 ms | 392 | 655 (1,774 when cut off) |
| random timeout of 180-220 ms | 228 | 349 | 942 |
| random 180-360 ms, and crossed pre-votes break the tie (commit 9213572) | 265 | 379 | 392 |
| **followers stand in a fixed order, at 180 and 220 ms** | **215** | **231** | **234** |

The long tails were split votes, several running: on a 20 ms tick, two nodes in step draw the same moment far more often
than I had assumed. Turns avoid the first split. The tie-break stays for the cases where followers disagree about when
they last heard the leader.

## Wrong guesses

- A follower that refuses a candidate for its short log stands at once. I let a leader that had just resigned do so too.
  Its log is always the longest, so it disturbed its successor's election: a hung disk cost 490 ms instead of 248.
- A leader hands over when it has stalled and its followers have not. But a stalled leader sends them nothing to write, so
  they always looked fast, and slowing every disk at once caused an election. Now they are asked to try a write.

## Cost on real sockets and disks

`ReplicationBenchmark`: three nodes in one process on three cores of an AMD EPYC virtual machine, loopback, one disk that
other jobs were using, 20 s after 15 s of warm-up. Single runs. CPU is the whole process, compiler and load included.
None of the runs had an election.

| groups x entries/s x bytes | MB/s | cores a node | MB per CPU-second | commit median, p99 |
| --- | --- | --- | --- | --- |
| 7, idle | 0 | 0.04, of which 0.016 on the main loop | | |
| 7 x 30 x 10,000 | 2.1 | 0.16 | 4 | 1.5, 8 ms |
| 7 x 30 x 300,000 | 63 | 0.34 | 62 | 2.8, 26 ms |
| 48 x 40 x 10,000 (machine's load average 21) | 19 | 0.53 | 12 | 1.5, 199 ms |
| 7 x 30 x 1,000,000 (the same; saturated) | 203 | 0.82 | 83 | 341, 1,087 ms |

Entries cost far more than bytes: about 0.6 ms of CPU at each replica at 210 a second, two thirds of it in the kernel,
for forces, socket writes and waking threads. Fewer, larger entries are the way to spend less.

Overwriting a recycled segment makes a force cheaper than appending does. Two runs of 1,200 forced 10 KB writes took
187-208 against 266-314 microseconds of CPU each, and a median of 0.44 against 0.6-0.7 ms. That would save about 0.02 cores a
node, and make the end of the log harder to tell from damage, so I did not build it.
