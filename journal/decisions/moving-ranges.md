# Moving value ranges

## The problem

A range owner's work follows the values that arrive, and boundaries begin as a guess from the column's type. The target: on 12 nodes,
with 70% of readings in one narrow range that moves, the busiest owner's CPU is within 1.5 times the mean 10 s after a move.
With the guessed boundaries and 400,000 plugs, the busiest range did 3.1 to 3.6 times the mean's data work, and the busiest node 2.1 to 2.2.

Combining before routing had already removed most of the hot range: 280,000 readings become 500 pairs at each partition. What was left
was mostly a bad guess, since the fleet without a hot range (`huge-homes`) was as uneven.

## Method

Java 25 on a 32-core virtual machine that was busy with other builds, of which three cores were used.

- `SkewBenchmark PROFILE PLUGS`, in the `operators` tests, runs 12 ranges on one thread. It takes the thread's CPU time for merging 24
  partitions' counts, appending to a simulated disk, and moving windows of 20 and 45 slides. There is no network. Figures cover slides 10 to
  29 after each of four moves. A node is three neighbouring ranges.
- `surety bench skew` runs 12 node processes, and takes the CPU time of every task that a range's owner runs, requests included.

## Move no history

The starting design moves a bucket with its history. A day's ring is 7.8 GB ([measured here](value-range-counts.md)), so
shifting a third of the values would copy about 2.6 GB to each of three replicas, and rebuild their trees. That cannot end in 10 s, so it was not built.

Instead boundaries are versioned by slide. From a committed slide on, a range is given other buckets. It keeps what it has and expires
it as before, and expiry replays layouts that suited their own time. A move is one entry in the control log. A new range starts with an empty ring.

## No owner may count by stale boundaries

If two owners slice one slide by different layouts, readings are lost or counted twice, and nothing looks wrong.

| option | why not, or why |
| --- | --- |
| Start a move a few seconds ahead, and trust that all have heard | Wrong after a pause, a cut, or a jump of a manual clock. |
| Wait for every replica to acknowledge | One paused node blocks every move. |
| Put the layout in each partition's log | Sound, but it changes the block format and costs an entry in every group. |
| **Settle the boundaries ahead** | Chosen. |

Every commit of the control state says up to which slide a stream's boundaries are final: its clock, plus a lead. A move starts after the
slide that the previous state settled. An owner counts no further than its own copy of the state allows, so a stale owner stops and its peers
answer. A manual clock is part of the same commit, so a jump of years is settled as it happens. This adds no dependency, since no result is
published without the control group anyway.

The lead is 3 slides, renewed every second, which outlasts the 1.3 s for which a node waits on a silent control replica. Where nothing can move, as on
three nodes, it is 60 slides and the surveys renew it; nothing is measured, and nothing more is sent. Leaving the limit out there would be unsafe: a
stale owner would never learn that the cluster had grown.

Two checks halt a node if this is ever broken. An owner refuses a layout for a slide that it has counted, and the root compares the layout that each owner last used with its own.
`MovingRangesTest` passed 40 seeds of pauses, power cuts, emptied disks and cuts from the controllers, on 5 to 12 nodes. With the limit taken out, 3 of its first 12 seeds failed the first check.

Open slides are not settled. Any layout will do for an early answer so long as all owners used the same, so each overlay names its layout, and the root
looks again if they differ.

## Finding a rank where owners overlap

While one layout covers a whole window, totals name the range, and there are two rounds as before. Otherwise the root narrows a cell of values: groups of
buckets, a bucket, and then 64 even parts at a time. Each round goes only to the ranges that still have readings in the cell, and a sole one is asked for the rank.
The search starts in the last answer's bucket. If it is still there, the search takes one round for values below 4,096, at most two below 262,144, and one more for each factor of 64.
Rounds are batched over slides, and need only `countAtMost`, so trees and overlays share the code.

Sending all of a bucket's pairs would save rounds, but a bucket of 64-bit values has no bound. That was not built.

## Pairs are the wrong measure

We expected a range's cost to follow its pairs. The first planner (`1b90557`) balanced pairs well, and CPU hardly at all.

| 400,000 plugs, `hot-range`; busiest over mean | by its own measure | CPU by range | CPU by node |
| --- | --- | --- | --- |
| fixed | | 3.1 to 3.6 | 2.1 to 2.2 |
| moving, by pairs | 1.07 to 1.31 | 2.7 to 3.7 | 1.85 to 1.97 |
| **moving, by estimated time** | 1.02 to 1.06 | 1.21 to 1.24 | 1.12 to 1.19 |

Timing each power of two on its own, in a throwaway program with windows of 900 and 450 slides, showed why. Large values are scattered, so each pair reaches a tree node that is not in the cache.

| bucket width | merged pairs a slide, in 32 buckets | ns a pair, two windows |
| --- | --- | --- |
| 1,024 | 10,618 | 22 |
| 4,096 | 4,974 | 36 |
| 8,192 | 2,068 | 109 |
| 32,768 | 188 | 990 |

`BucketLoad` now charges 50 ns a section and 9 ns a pair merged, 20 ns a pair applied, and 1 µs a node reached. These were fitted to the
generator's values on one machine, and are untried on other shapes of data. Measured CPU would need no fitting, but it cannot be split by bucket.

| CPU by node, busiest over mean | fixed | moving | moves in 180 s |
| --- | --- | --- | --- |
| `hot-range`, 400,000 plugs | 2.13 to 2.24 | 1.12 to 1.19 | 5 |
| `hot-range`, 4 million plugs | 1.89 to 1.96 | 1.07 to 1.09 | 1 |
| `one-value`, 400,000 plugs | 2.14 to 2.17 | 1.10 to 1.13 | 1 |
| `huge-homes`, 400,000 plugs | 2.05 to 2.12 | 1.10 to 1.16 | 1 |

A second wrong guess was that a hot bucket would need splitting. At 40,000 plugs it held five times a range's mean pairs. But those pairs are dense and cheap, and on real
nodes the busiest range used 1.11 times the mean CPU. A bucket is never split; one that is too heavy gets a range to itself.

A move must spare the busiest range a fifth, exceed what chance could explain, and be called for on two looks in a row. The next waits until slides with the new boundaries have been measured.

## On 12 processes

Three cores could not start 12 JVMs at 400,000 plugs. These runs have 40,000 plugs, the C1 compiler alone, windows of 10 and 240 s, and seed 7. The nodes used 2.5 of
the 3 cores. Such short windows cannot meet `fleet_now`'s bound, so all its results were delayed. No answer was wrong. Each figure is for one move.

| | 10 to 15 s after a move | 15 to 30 s | range work, ms a node a second | result p50, p99 |
| --- | --- | --- | --- | --- |
| moving by pairs; root asks its own node first | 1.58, 1.54, 1.49 | 1.61, 1.55, 1.49 | 12 | 461, 846 ms |
| fixed | 1.13, 1.18, 1.22 | 1.22, 1.20, 1.23 | 10 | 333, 647 ms |
| **moving** | 1.13, 1.06, 1.11 | 1.07, 1.08, 1.06 | 11 to 12 | 443, 719 ms |

The first row's skew came from the root, which had its own node build the overlays of all three of its ranges. It now asks each range's first replica.

**At this size fixed boundaries meet the target too, and cost less.** Data is about a twentieth of an owner's work, and the rest is requests, which cost every
owner the same. Moving added 13% to range work and, on these crowded cores, 110 ms to the median result. The gain grows with the data.

A replay of 100 plugs on five nodes did not slow down with overlapping owners. Its first 30 s, in a cold JVM, gave 8,100 slides with moves and 6,800 without. Neither was run to its end.

## Reacting sooner

Load is seen only after the close. Two looks at two slides each, at any point of the second, put a move about 6 slides after the change, which is 11 s with a
lateness of 5 s. Looks now come 250 ms after the close, and the newest slide alone moves the boundaries if the busiest range has 1.5 times what it would have
afterwards. In the simulation that is the fourth slide. A smaller gain still waits, but then the target is about met already.

The first attempt used one slide for every decision. With 120 readings a slide it moved boundaries under a steady load, and with 300 it fitted them worse. So the slow
rule keeps its two slides, and the quick one needs a gain of twice as many deviations.

Measuring open slides would gain 5 s more, but would make owners fetch them on streams that have no early task. It was not built.

At 400,000 plugs on 12 processes, [the table of runs](../measurements/past-runs.md#skew) shows 1.08 to 1.11 after 10 s, against 1.16 to 1.50 with fixed boundaries. The boundaries last
moved at the sixth slide each time, so there it was probably the slow rule that acted. The estimate for fixed boundaries was 4.1 to 4.5 by range, and their measured CPU 1.3 to 1.4:
requests still outweigh data. Moving cost 4% to 23% more range work, and 18 ms at the median result.

## What to try next

- Measure 12 nodes at millions of plugs, and a replay of large slides, where each further round moves a tree back and forth.
- Count the fixed cost of a range in the test for a move, so that a small stream stays on the two-round path.
- Remove ranges when a cluster shrinks.
