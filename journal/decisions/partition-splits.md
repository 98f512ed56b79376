# Splitting a partition while it runs

## The problem

A stream got two partitions a node when it was created, and kept them. On a cluster that grows from 3 nodes to 100, six
partitions can use 18 nodes at most. A partition cannot simply hand over half of its keys, because a key's state is a
day of blocks, and blocks name keys by ids that are private to the partition.

## Options

Only the last was built. The others were rejected by reasoning, and have no numbers.

| option | why not |
| --- | --- |
| Start with 500 partitions. | Every partition costs a group, a log entry each second and a request from every value range, on three nodes too. |
| Clone the parent's state and blocks, and filter on reading. | Children must start on the parent's nodes, and each reads all of its siblings' readings for a whole window. |
| Start children empty, and merge rows from both sides of the fence. | A per-key median does not merge, so the operators would have to read two partitions. |
| Children import the parent's closed slides through their own logs. | Chosen. A child is an ordinary partition, with its own key ids, and repair, moves and operators need no special case. |

## Why it is safe

- A slide of a key has one owner for good: the parent up to its fence, and a child after it. Identity includes the time,
  so duplicates and conflicts never have to be checked across the fence.
- The fence is an entry in the parent's log, no earlier than its newest reading or loan. Shares of `max_rate` are
  differences of one rounded function of the hash, so the children's sum to exactly the parent's.
- The parent never closes past its fence. A reader with an old map waits there, and cannot take silence for empty slides.
- The parent's leader, not the controller, reports the fence, and repeats that until the map shows it. A controller that
  dies after asking for the fence would otherwise leave slides with no owner until its successor's first survey.
- A partition hands back the rows that are not its own, and the gateway sends those on. The gateway's map is then only a
  hint, and a client may use a route of any age.
- A child's first result is a base of its own. A subscriber replays from there, or from a later base, and drops the
  parent's rows in the same step, so `changes` shows no difference.

## What went wrong

- The first design pinned the block floor for the whole split. With splits that overlap it would never have moved, so the
  floor now trails what each child has on two disks.
- A child that knew its fence, but still lacked imports, could not close its own slides, and would have saved readings
  that were late by the clock. This came up on paper, so it refuses by the clock as well.
- The simulated test found a result 1.3 s late, just after a fence. The split looked guilty, and was not: a child had been
  moved, and a request for the next slide's counts sat at the replica that had left the group until its patience ran out.
  Such a replica now sends waiting readers away.
- On real processes the balancer moved children that were still importing, on loads that counted readings twice. It now
  waits for the fence.

## Pacing the import

Three nodes and `surety bench steady --plugs 100000 --window 60` shared 3 cores of a busy machine (load average 85 to 126).
The manifest asked for 12 partitions in place of 6. Delays are those of `outliers_24h` past the close, and its ceiling
allows 1,000 ms. There was one run of each, so the difference is a hint.

| rest after each step, up to 250 ms | until the last fence | median delay before | worst delay meanwhile |
| --- | --- | --- | --- |
| twice the step's time (a1b79bc) | 12.0 s | about 40 ms | 779 ms |
| that, times the children on the node | 11.2 s | about 50 ms | 457 ms |

The second is kept. Neither run had a wrong result, a refusal or a late outlier result. The history was only about two
minutes long; the import of a full day has not been timed.

## Staying out of the way

In ramps, a split after three nodes had joined made tasks late again. Four things were changed together, so their shares are unknown.

- The cap of 250 ms on a rest undid the pacing just where steps were slow. It is now 250 ms for each slide that the step imported, up to 2 s.
- A child's operators ran at their task's priority, though nobody reads their rows yet. They now go last.
- Children were spread by count, so half landed on the nodes that were nearly full. They now avoid those.
- A split stops moves, which are the cheaper cure. It now takes nine looks in place of two while there are moves or an overload.

The price is time. On four cores at 176,000 readings a second, with three nodes at 100%, five of six splits were unfinished after 190 s.
The results sampled in that time were on time, except while a task was being restored.

## Pacing by spare CPU

At that pace an hour of history would take about 20 minutes, on a cluster that was mostly idle. Logging every step of a split of six partitions, on six one-core nodes
at 200,000 readings a second, showed why. Over 1,129 steps with a backlog, the mean step had 4.2 slides, waited 15 ms for the parent, took 18 ms to commit, and then rested 348 ms.
The rest was twice the step, times the six children on the node, and nothing made it shorter when there was room.

| option | |
| --- | --- |
| Rest by the step's CPU time, in place of its wall time. | Not built. It was the suspect, but the step was short: the factor of twelve was the cost. And wall time is the only sign of a slow parent or follower. |
| No rest. | Not tried. The shorter rests above already gave 779 ms. |
| Let the factor follow how busy the node is. | Chosen. It starts as before, shrinks by a third every 2 s below 50%, and triples above 65%. A floor leaves the parent half of its worker. |

| 330 s of history | first fence | last fence | worst delay meanwhile |
| --- | --- | --- | --- |
| before, a core for each node | 39 s | 43 s | 156 ms |
| after, five cores shared with another benchmark's sender | 16 s | 28 s | 211 ms |

That is one run of each, on different builds and cores, so it is a hint. Most of the 16 s is the slow start, so a longer history should gain more. That was not measured.

Children also take turns to begin, over 5 s. With [nine cold nodes](joining.md), 24 first steps at once had held up a result for 956 ms.

## Where, and whether

Ramps then showed three more faults, one after another. In each, three one-core nodes had just been relieved by three that shared five cores.

- **Children went to the small nodes.** They hold the fewest replicas by then, and look idle. Five of six splits were unfinished after two minutes, with the old nodes at 100%, and nothing
  is balanced during a split. Nodes with under half the mean cores are now left out.
- **That rule did nothing at first.** One large node was busy too, two nodes were too few for a part, and the fallback was all six. Now the most crowded are left out for as long as three remain.
- **The split itself was the overload.** It began 16 s after the tasks had recovered, filled the five cores, and sent a task back to its fallback. I had made splits start early in an overload, because they
  are cheapest while tasks are on one replica. Cheapest was not cheap enough. While results are on time, a split now needs its nodes to be under 30% busy. That figure is a guess: double, and the import on top.

Children still cannot move, so one on a node that fills up later holds up the split.

## Growing

- Simulated, 3 nodes to 100, with `partitions: 200` on a stream of 2: two rounds put replicas on all 100 nodes, and all 58
  results were exact and on time. The simulation charges nothing for computing.
- Real processes, 3 nodes to 6 under 60,000 readings/s, all on the same 3 busy cores: load alone split 6 partitions into
  12, in 11 s. Of 824 results none was wrong, and no reading was refused. Three outlier results missed their ceiling, by
  566 ms at most; for `outliers_24h` that was in the import's first two seconds. Before the two fixes to moves and the new
  pacing, 23 had.
- `surety bench resize --window 120`, 3 nodes to 6 and then a drain, with no exact task late: at 100,000 readings/s on 4 busy cores, before the longer rests,
  the worst delay was 705 ms and the split took 10 s. At 400,000 on 8, with them, it was 238 ms and the split took 60 s. With `--window 300` on quiet two-core nodes the split
  took 112 s, so the longer rests slow it even where there is CPU to spare.
- 550 seeded scenarios with faults split 1,238 partitions, and broke no check.

## A second that fits in no message

A child imported each slide in one log entry, and a peer copied each block in one reply. So a second of over 32 MiB stopped a split for good,
and one of over 64 MiB could never be copied. With 29 value columns that is under 300,000 readings.

Refusing such input would need a limit on a second's encoded size, which for a split depends on its keys' text and is known only later. Pieces were
simpler. An import stops at about 4 MiB, even inside a slide, which then stays open at the child. The number of readings that it holds there says
where the next import starts, so a repeated or stale one is ignored and nothing more is stored. A copy sends a value of over 4 MiB in pieces.
`HugeSecondTest` does both, and with `-Dbatches=150` its block has 70 MB.
