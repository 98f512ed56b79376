# What everything after a closed slide costs

## The problem

The cost target leaves about 66 ns for a reading at one replica, for everything. Flat out, a replica took about 270. A
restart with a full hour took about 45 s against a target of 10 s, and a jump of the median held a result for 400 ms.

## Method

- **Nodes:** `surety bench flat-out --window 120 --seconds 500`, with three nodes and the sender on six cores.
  async-profiler sampled the nodes for 12 s, from 20 s in.
- **One operator:** `KeyedBenchmark`, as in [keyed-threshold.md](../decisions/keyed-threshold.md): 66,667 plugs and a true hour.

The machine was a shared 32-core EPYC, with a load average from 20 to 130. Equal code differed by a third between runs,
which is more than most gains here. So nodes are compared by shares of their profiles, and each figure is a single run.

| share of the nodes' CPU | at first | with rows in arrays |
| --- | --- | --- |
| garbage collection | 28% | 15% |
| the JIT compiler, since the run is short | 12% | 16% |
| applying batches, sealing and snapshots | 26% | 30% |
| keyed operators, two tasks | 13% | 15% |
| counts: counting, merging and two windows | 7% | not noted |

The operators were a fifth of the cost. Their largest item was not in their own code at all.

## Rows as objects

A node held 1.2 million `Row` objects, each with an array: one for each plug, and several for each home at each stage.
G1 marked them all at every cycle, and scanned the old tables that pointed to new ones.

`RowSlots` now holds rows as numbers in pages, and `RowMap` indexes them by key. A `Row` lives only while a change is on
its way. A subscriber to changes no longer keeps every row's JSON either (e4bad72).

| | before | after |
| --- | --- | --- |
| live objects in a node | 3,390,000 | 229,000 |
| peak resident, three nodes | 5.6 GB | 4.3 GB |
| readings a CPU-second | 1.22 million | 1.23 million |

The last row shows the noise: the key lookup, whose code had not changed, went from 5.2% to 6.6% of the profile, which
implies that the total fell by a fifth. What is left of collection is mostly the copying of large arrays. Of 516 MB
live, 285 MB were byte arrays.

## Counting a reading

Counting a reading on its side of the threshold took 3 ns, four times over: entering and expiring, for two tasks. The
loop also noted the groups whose balance came near 0.

**Wrong guess: cache misses.** The counts took 1 MB for each operator, so I kept their low 16 bits together, with a rare
carry (a4df878, deleted in 0f2bfec). It gained nothing. A throwaway benchmark of the loop alone showed why:

| ns a reading | warm | after 4 MB of other work |
| --- | --- | --- |
| two 64-bit counts, and the check of their balance | 3.0 | 3.5 |
| 16-bit counts with a carry, and the check | 3.9 | 4.8 |
| the same, with no call in the loop | 2.3 | 3.2 |
| one 32-bit balance and the check, which cannot tell that a group is empty | 1.4 | 1.2 |
| **one addition and no check** | 0.8 | 0.8 |

The cost was instructions. So the check left the loop again, and one sweep for each result finds the changed verdicts.
The first sweep, which the check had replaced, divided and branched for each group; this one does neither. It added
about 0.05 ms between globals and rows.

A threshold also needs few of a block's values: where the pivot falls, and those in its band. `Block.byRow` decodes a page
when one of its rows is asked for, so a binary search decodes about 8 of 260, with no change to the format.

| ns a reading, for one task | before | after |
| --- | --- | --- |
| slide, `realistic` | 18 | 13 |
| slide, `moving` | 26 to 34 | 19 to 22 |
| load, warm JVM | 8 to 10 | 5 |

## Restarting

Even at 5 ns, two tasks take 14 s of CPU to load a node's 1.44 billion readings, and read every block. Sharing one pass
between tasks could at best halve that, and would tie tasks together that may stand at different slides. It was not built.

A checkpoint avoids the work. It holds the threshold and two counts for each key id, and is written about 20 times a window.
A restart expires and adds the slides since then, so blocks are kept that much longer. The band is not saved: slices of
the blocks give it back. A checkpoint that is damaged, ahead of the rows, over half a window old, or whose blocks are
gone is ignored, and the window is loaded as before.

| CPU for one operator | load | from a checkpoint 90 s old, band included |
| --- | --- | --- |
| `moving` | 1.9 to 2.7 s | 0.23 to 0.41 s |
| `realistic`, where the band's tie is half of all readings, and loads after serving | 2.5 s | 0.65 to 0.75 s |
| SUM | 1.6 s | 0.09 s |

On real nodes, `surety bench faults --window 1800 --faults 5` killed two, and every checked result was exact. They served
about 7.5 and 9 s after starting, reckoned from the times of its progress lines, which are good to a second or two.
The three nodes shared six cores. That is half the true window: replay and band both grow with it, and an hour was not timed.

Only thresholds, COUNT and SUM by the whole key are saved. Other groupings number their groups in the order that they meet
them, and MIN, MAX and selected quantiles hold much more than a few numbers for each group.

## A jump

Half of a jump's time went on filling the new band, which the result does not need. A jump now applies the crossed
readings alone, and the band is loaded afterwards (c2ea9a9). A 10% jump holds one operator's rows for 175 to 190 ms at p99,
down from 320 to 370. A node has 12 such operators, so a subscriber waits several times that.

If `prepare` has been getting no time, as flat out, the jump still fills the band. Otherwise every later move would read
every block.

## Packing

| attempt | result |
| --- | --- |
| Unpack two or four numbers from each 8-byte load | None: 1.05 ns against 0.98 for key ids, and 1.05 against 1.30 for 32 bits. Not committed. |
| Sample 8 steps, and skip the rest if they are already too wide | The same bytes, and up to 0.7 ns less a number. Kept. |
| Plain pages for counts, with no search for a pattern | Kept, on the measurement in [value-range-counts.md](../decisions/value-range-counts.md). |

Writing a column still takes 2 to 5 ns a number, most for sparse pages, and reading 0.8 to 1.6.

## Hard profiles

Flat out with a 120 s window, for 240 s; those marked * for 120 s. Such short runs are largely warm-up.

| profile | million readings a CPU-second | | profile | |
| --- | --- | --- | --- | --- |
| `realistic` | 1.31 | | `huge-homes` * | 0.96 |
| `moving` | 1.22 | | `hot-range` | 0.88 |
| `one-value` * | 1.20 | | `messy` | 0.80 |
| `surge` | 1.01 | | `churn` * | 0.80 |
| `drift` | 1.00 | | | |

The worst costs 1.6 times `realistic`. A threshold's cost depends on the window, and these were not run with a true hour.

## What is left

- The cost target is far off, and no single item would reach it. The operators together are about 20% of a node's CPU.
- Per-plug COUNT went from 190 ns a reading to 100 to 125, and SUM from 275 to between 240 and 290, which is no clear gain. Nearly every
  row changes each second, and passes through the stages as an object. Stages that work on columns would avoid that.
- Selected quantiles were changed only [later](../decisions/per-key-quantiles.md). With 10,000 plugs a slide costs 1,300 ns a reading, mostly on first touching each
  tree node, which suggests cache misses. The merging of counts and the rows of a base slide were not changed.
