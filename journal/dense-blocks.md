# Blocks in key order that can still be searched by value

## The problem

Three replicas may spend 33 ns on a reading, and the path from a closed slide to its block, counts and rows took about 50. The largest part was
[sorting the block by value](block-format.md). A prototype with blocks dense in key order took about 20 ns for everything.

But sorting bought something. When the global median moves, a [threshold](keyed-threshold.md) needs the readings that it crosses, from every block of the hour.
Sorted blocks give them for a cost per reading *crossed*. Dense ones cost a scan per reading *held*, and the prototype's took 1.0 to 1.7 s.

## Method

`KeyedBenchmark`, one partition on real files, on one core, with a node's JVM options. Stages come from async-profiler in the same runs.
The machine had a load of 25 to 55 on 32 virtual cores, so everything took about 1.5 times as long as on a quiet one. Builds ran side by side, and are
single runs: only compare within a table. Figures are ns a reading. The `drift` *case* moves the threshold by a whole slide's readings at every slide, the fastest that a median can go.

## Four formats

All three new ones keep rows in key order, store a bitmap in place of key ids, and divide a value column into ranges by a sample of it. They differ in how they say which range a row is in.

| on `moving`, 66,667 plugs, a window of 1,800 s | sorted | wavelet tree | 4-bit codes | row lists |
| --- | --- | --- | --- | --- |
| commit | `7152a46` | `11f2dd3d` | `605a0412` | `3db03acc` |
| encoding, with any sort | 19 | 13 | 7 | 10 |
| a task's slide, with the true median | 10-11 | 14-21 | 18-20 | 9-12 |
| the same in the `drift` case | 66-67 | 217 | 115 | 83 |
| loading a window | 3.3 | 2.2-3.3 | 3.1-4.2 | 2.0 |
| bytes that a narrow search reads, by reckoning | 8 kB | 44 kB | 55 kB | 16 kB |

**The tree** had a bitmap at each branch. A search spreads a leaf's bits up through them with `Long.expand`, 64 rows at a time, and it is the smallest.
I had reckoned 0.5 ns a level to write it, and it took 1.7.

**Codes** replaced the tree by one scatter and four bit planes. It is the cheapest to write. But any search still reads the codes of every row.

**Wrong guess: "the median moves little, so crossing is a small cost."** On `moving` it crosses about a tenth of a slide's readings at each slide. At
110 ns a crossed reading, that was more than all the rest together. A band that holds 1% of the window must be loaded again after 1% has been crossed, so
a scan that costs 1 ns a row costs 100 ns a crossed reading, whatever the window's length. I had also put the scan at 0.25 ns a row. It took 1.6 to 2:
a read from the page cache alone was 0.65 ns a byte.

**Row lists** give each of up to 32 ranges its own gaps between rows, next to its values. That is the first pass of a radix sort, and no more. A search reads
one or two ranges. It costs 3 ns more to write than codes, and counting a slide against a pivot must visit the ranges on its smaller side. It is kept.
It is also the only one of the three that would bear a window larger than the page cache.

## Sorted against dense, on `drift` with the true hour

The loser is `7152a46`; the winner is `679a3792`, which also has the changes in [bands-and-planes.md](bands-and-planes.md).

| | sorted | dense | sorted, 416,667 plugs and 300 s | dense |
| --- | --- | --- | --- | --- |
| encoding | 15.4 | 6.4 | 19.0 | 6.9 |
| reading a block and counting its values | 7.0-7.3 | 6.3-9.0 | 5.0 | 4.1 |
| a task's slide | 11.1-11.9 | 5.3-7.4 | 13.7 | 4.3 |
| loading the window | 4.6-5.1 | 2.3-2.7 | 8.4 | 2.5 |
| restoring from a checkpoint, ms | 422-425 | 248-285 | 758 | 230 |
| globals to rows, p99 in ms | 1.1-1.2 | 0.6-0.8 | 16.8 | 8.2 |
| heap, MB | 13 | 9 | 50 | 35 |
| the `drift` case | 57 | 40 | | |
| a jump of 10% of the window: p99 in ms | **73** | 122 | | |

So encoding, counting and two tasks went from about 45 ns to 25, and from 51 to 20 in the larger partition. Sorted blocks keep one advantage: a threshold that leaps, as one from
a shorter window can. A median of the same window cannot leap in rank, however far it leaps in value.

**On `moving` with the true hour a task gains little.** Its slide took 9.8 to 15.2 ns against 11.0 to 16.5, and 23 MB against 13. There crossing is most of the cost, and
sorted blocks are good at it. The gain on that profile is the encoding's. A smaller band would read the same ranges more often, so the memory was left.

## The Vector API

It was meant to be used, and is not. One level of the tree, timed alone:

| ns a value | AVX-512 | AVX2 | its first 2 million values |
| --- | --- | --- | --- |
| plain Java, with no branch | 1.2-1.7 | | 8-47 |
| Vector API, longs | 0.32 | 1.04 | 170-220 |
| Vector API, ints | 0.17 | 0.62 | 180-240 |
| a comparison that the compiler vectorises by itself | 0.05-0.09 | 0.06-0.20 | 7-10 |

Its `compress` would save about 2 ns of the encoding. Against that, a JVM with the module prints `WARNING: Using incubator modules`, for which I found no switch. Its AOT cache
is made with `archivedBootLayer not available`, and then has no linked classes, which is what [a restart gains from](aot-cache.md). And each kernel runs a thousand times slower until it is
compiled, which is just when a restarted node is catching up. So the loops were shaped for the compiler's own vectoriser instead. That needs no flag, and suits any processor.

## What else was tried

| attempt | outcome | |
| --- | --- | --- |
| Values compared with the bounds as ints, three bounds a loop | Encoding went from 8.1-8.7 ns to 6.4, in different runs. | kept |
| Four bounds a loop | The compiler no longer vectorised it: 6.5 ns for that loop, where three on longs took 1.3. | no |
| A gap and its value in one entry, written in one pass | Without that loop, 8.9 ns against 6.8, and searches were no quicker. | not committed |
| One fused pass for encoding, counting and every task | Not built. Tasks stand at different slides after a restart, and a threshold no longer decodes anything that it could share. | |

## The roofline

At 3 GHz and four instructions a cycle, with memory at 13 GB/s:

| ns a reading | floor | now, on the busy machine | what is left |
| --- | --- | --- | --- |
| encoding | 2.5: about 30 instructions | 6.4 | Listing rows by range, their gaps and their values are three scalar loops with bounds checks. |
| counting | 2.5 | 4-6 | Nearly half is encoding the pairs. |
| reading the expiring block | 0.5 | 1.2 | It is copied three times. |
| a task's slide, without that | 0.5, and 12 for each crossed reading | 3-5, with 35 for each crossed | Reading, selecting and sorting a band. |

## Blocks of the release

They are read as they are, and expire within a window, so there is no step that a crash could interrupt. A split's extract counts how many readings of a slide it has sent, and replicas
may now hold one slide in different formats. So it orders the rows itself, as the old blocks did.

The release wrote 90 s of `drift` for 12,000 plugs on three nodes, with checkpoints. From copies of those files each build then took 60 s more, with a window of 60 s. All 300 results were the same.
