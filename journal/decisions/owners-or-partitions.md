# Range owners, or counts at each partition

## The problem

The global median needs a day of per-slide counts and a tree for each window. We shuffle each slide's (value, count) pairs
to range owners, which hold both. The starting design named a rival: each partition keeps its own ring and trees, and
answers for a band around the last median. That has no shuffle, no boundaries and no skew, but equal values in different
partitions are never combined.

**We keep owners, for disk and CPU.** On three nodes the rival's rings alone pass the 16 GB target. It wins clearly on
messages, and that is where owners will hurt first as the cluster grows.

## Method

`OwnersContest` and `BandSearch` (at `a1e317e`, deleted in `421ed93`) feed the same slides to both, on the real `SlideCounts`,
`RangeWindow` and `SlideLog`. Every timed slide's two medians were compared, and all were equal.

In the rival, each partition gives its total, its count below the band, and its pairs in the band. The band reaches twice
the largest of the last 16 moves each way, from 8 to 512 values. After a miss, rounds of 256 probes find a new band.

Times are thread CPU, the median of 80 slides, from single runs on a shared virtual AMD EPYC. The disk is simulated and
there is no network, so messages are reckoned and their CPU is left out, which flatters owners. Boundaries are the initial ones.

## Cost

400,000 plugs, profile `moving`, a 120 s window. The windows' time is doubled, since Voltline has two. Counting the
blocks is the same for both and is left out: 3.6, 5.1 and 19 ns a reading.

| partitions, ranges, nodes | | 6, 3, 3 | 24, 12, 12 | 500, 16, 100 |
| --- | --- | --- | --- | --- |
| one copy of the rings, GB a day | owners | 7.4 | 7.4 | 7.4 |
| | partitions | 16.4 | 27.6 | 100 |
| a node's share of three copies, GB a day | owners | **7.4** | **1.8** | **0.2**; the largest ring is 1.1 |
| | partitions | 16.4 | 6.9 | 3.0 |
| ns a reading, for one copy | owners | **11** | **14** | **66** |
| | partitions | 18 | 34 | 264 |
| payload a slide, all replicas, KB | owners | 568, all within a node | 964 | 3,654 |
| | partitions | **2.6** | **10** | **157** |
| messages a slide, local ones included | owners | 148 | 1,876 | 48,196 |
| | partitions | **72** | **288** | **6,000** |

With P partitions and R ranges, owners take 6PR messages for the shuffle and 6R + 2 for each window. The rival takes 6P for
each window and round, all at the root.

`realistic` gave the same picture: 6.3 GB a day against 13.1, 22.3 and 78, and 1.7, 2.3 and 4.1 times the CPU.

A true hour does not help the rival. Timed on a few partitions of each size and multiplied up, one window takes 2.8, 4.2 and
38 ms a slide, against 3.2, 6.4 and 48 ms at 120 s. Its trees take 24, 86 and 760 MB, against the owners' 3 to 4, because
every partition comes to hold most of the values.

## Rounds to find the median

12,000 plugs, 6 partitions, 1,800 slides after the window filled. Owners with fixed boundaries take two rounds, totals and
then the rank, whatever the median does, and both follow the shuffle.

| profile, window | the median's move, mW: median, largest | 1 round | 3 | 4 | largest payload |
| --- | --- | --- | --- | --- | --- |
| `realistic`, an hour | 0, 0 | 1,800 | 0 | 0 | 90 B |
| `moving`, an hour | 1, 2 | 1,800 | 0 | 0 | 289 B |
| `hot-range`, an hour | 14, 110 | 1,771 | 16 | 13 | 8 KB |
| `drift`, an hour | 0, 1,000,000 | 1,664 | 1 | 135 | 13 KB |
| `drift`, a minute | 101, 1,800,242 | 1,362 | 205 | 233 | 12 KB |

## What was surprising

- The starting design feared 5 to 12 times the history. It is 2.2 times at 6 partitions and 14 at 500.
- Having no merge looked like a saving of CPU. But a merge is paid once, and it shrinks what every window adds and later
  subtracts. With one window and six partitions the two are close: 7.9 ns against 9.2.
- Jumps are no argument against the band. They cost two more rounds than owners take, and a few kilobytes.

## What owners cost elsewhere

- After pings, the shuffle is a median node's largest source of messages in a large cluster: see [scale-limits.md](scale-limits.md).
- Skew, and all of [moving-ranges.md](moving-ranges.md), exist only because of owners.
- A usual slide takes one more round trip and one more hop.

The rival would have a cost of its own: a ring cannot be divided by key, so a split partition would answer for a further day.
For short windows on a large cluster, where disk does not matter, it would be the better design.

## Two hot replicas of the keyed operators, or three

Three run today. Two were not built; these figures follow from [operator-cost.md](../measurements/operator-cost.md) and
[keyed-threshold.md](keyed-threshold.md), for Voltline on three nodes.

| | three | two |
| --- | --- | --- |
| operators on a node | 12 | 8 |
| their share of today's CPU | 15% | 10%, and the third replica must copy rows |
| their heap, at 16 to 29 MB each | 190 to 350 MB | 130 to 230 MB |
| after one node fails | two copies carry on | 8 of the 12 have one copy |
| CPU to get back to two copies | none | 15 to 22 s from blocks; 2 to 3 s if checkpoints were shipped |
| a pause of a second node's worker meanwhile | not noticed | delays the result |

**We keep three.** Two would save about 5% of the CPU, and spend far more on the two survivors just when they have taken
over a third node's work. The worst delay through faults matters more to us than cost. Where CPU really is short, the
[cheaper mode](../../docs/scaling.md#overload) goes down to one hot replica, which saves twice as much as two would.
