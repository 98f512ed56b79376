# Value-range counts

> **Overturned in part.** Dense buckets are now [stored and added as bit planes](counts-in-planes.md), and blocks are counted with no sort.

## The problem

Voltline needs the exact median of 34.6 billion readings, every second. A median does not split into partial answers, but
counts do: (value, count) pairs add across partitions and subtract exactly when a slide expires. That leaves three
choices: how a slide's pairs are stored, what holds a window's counts, and what can be proven before all input is in.

The starting design measured, for 400,000 plugs:

| counts combined in | pairs a slide | GB a day |
| --- | --- | --- |
| 500 places | 264,000 | 42 |
| 12 places | 168,000 | 18 |
| one place for each value | 104,000 | 9 |

Its prototype took 14 ns a reading for the global counts. Our budget was 12 ns a reading for everything from sorted blocks
to two windows' medians, and about 1 byte a pair. **The size was met and the time was not:** 0.81 bytes, and 15 to 20 ns.

## Method

Java 25 on a virtual AMD EPYC (Zen 4), one thread, on a machine that was busy with other builds. The same run varied by up
to 40%, so compare only within a table. Slides come from the generator: 400,000 plugs, seed 77, profile `moving` unless stated.
`CountsBenchmark PROFILE PARTITIONS RANGES WINDOW_SECONDS`, in the `operators` tests, times each step on a simulated disk and
gives the median and the least of 200 slides. Figures marked † came from throwaway programs.

## Why not a sketch

None was built, because each fails a requirement before speed matters.

| | why not |
| --- | --- |
| KLL | It cannot subtract, so a window is a merge of many sketches. Its bound is a probability, and a label must be proven. |
| DDSketch | It subtracts, but bounds the error in value. One bucket can hold any share of the readings, so rank error is unbounded. |
| t-digest | It cannot subtract, has no worst-case bound, and depends on the order of merging, so replicas would disagree. |

None gives the exact answer that three of Voltline's four tasks ask for. Our buckets' totals are much like a DDSketch, with exact counts beneath.

## Storing a slide

Values fall into 3,776 fixed buckets, 32 for each power of two. A slide is a header (count, sum, failures, pairs) and a section for
each bucket that occurs. A section states its own readings, sum and length, and its bytes depend on its pairs alone. So slicing
copies sections without decoding them, totals read only the header, and equal pairs give equal bytes by any route.

| pairs coded as | bytes a pair | count 6 blocks | merge | two windows |
| --- | --- | --- | --- | --- |
| two varints † | 2.02, before headers | not timed | | |
| two packed columns (`7fed474`) | 0.77 | 3.66 ms | 2.45 ms | 4.14 ms |
| **gap and count in one packed number** (`53f8b00`) | 0.81 | 2.85 ms | 2.00 ms | 3.50 ms |
| the same, with galloping to a bucket's end and 16-bit counters (`3e8e5be`) | 0.81 | 2.24 ms | 2.07 ms | 2.81 ms |

Varints would take 17 GB a day, past the whole disk target. Packing costs by the number and not by the bit, hence one column.
A binary search for each bucket's end looked free, and was a quarter of the time to count a block: every probe missed the cache.

Merging takes one bucket from all inputs, marks their values in a bitmap, and finds each pair's place by counting the marks below it.
There is no heap of inputs and no comparison to mispredict. Values too far apart for a bitmap are sorted.

| merge of | pairs in | ns a pair in |
| --- | --- | --- |
| 6 partitions | 199,000 | 11, encoding the output included |
| 500 partitions of 80,000 log-normal loads † | 16.4 million | 8 |
| 500 partitions of 800 readings | 247,000 | 37: sections of a pair or two are mostly header |
| 6 partitions of random 64-bit values | 400,000 | 57 |

## Holding a window

`TreeContest` (at `3e8e5be`, since deleted) subtracts a slide, adds one and asks for two ranks. It sweeps 64 MB between slides, because a
second of other work leaves the caches cold. Times include decoding. All structures gave the same answers.

| a 1-hour window, 103,000 pairs a slide | ns a pair | two ranks | heap | takes any 64-bit value |
| --- | --- | --- | --- | --- |
| decoding alone | 2.9 | | | |
| Fenwick tree over 2^22 values | 48.5 | 1 µs | 36 MB | no |
| flat 64-bit counters, a total for each bucket | 4.7 | 8 µs | 36 MB | no |
| flat 32-bit counters | 4.0 | 5 µs | 19 MB | no, and a day of zeros overflows |
| hash table for each bucket, sorted when asked | 29.8 | 499 µs | 60 MB | yes |
| **adaptive tree**, with 64-bit counters | 7.6 | 12 µs | 17 MB | yes |

| random 64-bit values, 400,000 a slide | window | ns a pair | two ranks | heap |
| --- | --- | --- | --- | --- |
| hash table for each bucket | 20 slides | 103 | 8,800 µs | 268 MB |
| sorted array for each bucket, rewritten each slide | 20 slides | 94 | 40 µs | 200 MB |
| **adaptive tree** | 20 slides | 167 | 24 µs | 199 MB |
| sorted array for each bucket | 60 slides | 443 | 209 µs | 466 MB |
| **adaptive tree** | 60 slides | 554 | 52 µs | 609 MB |

The Fenwick tree is the textbook answer and the slowest. It makes each of 200,000 updates logarithmic to speed up two queries.
The right trade is the reverse: one addition for an update, and a short scan for a rank.

The adaptive tree is a burst trie under each bucket. A node is a sorted leaf up to 256 pairs. Past that it becomes a dense leaf if it covers
at most 4,096 values, and otherwise a branch. At half the limit it turns back, so memory follows the distinct values in the window.
It pays about 3 ns a pair over flat counters for taking any value.

Two guesses were wrong.

- We expected the tree to beat sorted arrays on sparse values. It lost at both sizes. We kept it because it is also the dense structure, and
  because a rewrite costs as much as the window holds, however small the slide. Longer sparse windows were not measured.
- We expected 16-bit counters, widened when one overflows, to halve the cost of an update. They cut the hour's heap from 17 MB to 4 MB and
  two windows' time by a fifth. With wholly cold caches they gained nothing: 9.4 ns, in a run where flat 64-bit counters took 5.4.

## Where it stands

Six partitions, three ranges, two windows. Median, with the least in brackets.

| a slide | `moving`, 3,600 s window | `realistic`, 400 s window |
| --- | --- | --- |
| pairs at the partitions | 199,000 | 137,000 |
| merged pairs | 110,000 | 84,000 |
| bytes a pair; GB a day | 0.81; 7.8 | 0.84; 6.0 |
| count the blocks | 2.44 ms (1.99) | 1.58 ms (1.29) |
| slice | 0.23 ms (0.18) | 0.21 ms (0.17) |
| merge | 2.26 ms (1.85) | 1.60 ms (1.31) |
| two windows: totals, move, median | 3.00 ms (2.43) | 2.53 ms (2.13) |
| **ns a reading** | **19.8** (16.1) | **15.6** (12.9) |

| | |
| --- | --- |
| a 1-hour window | 3 to 4 MB of heap; a checkpoint of 1.2 MB in 9 ms, restored in 14 ms; rebuilt in 2.5 s |
| 3.0 million distinct values, 20 billion readings † | 7.7 MB of heap; a checkpoint of 2.3 MB in 12 to 17 ms (165 ms in a cold JVM), restored in 15 ms |
| a day's ring of one repeated slide, real files in the page cache † | 7.06 GB; rebuilt in 55 s, in calls of 1.3 ms; totals alone in 0.45 s |
| 90,000 slides of 5 pairs, real files † | 45 bytes and 0.4 µs to count each; every slide's median in 0.4 s |
| random 64-bit values, two 20-slide windows | 6.1 bytes a pair; 22 bytes of heap a value; 87 to 340 ms a slide |

## Answers before the close

An overlay corrects a copy of the buckets' totals from section headers, then decodes the one bucket that holds the rank. With five open
slides from six partitions, a median and its two counts take 0.5 ms. Adding and removing those slides would touch 3 million pairs, some 20 ms.

`RankBounds` uses the starting design's formula. With p readings present, at most m missing and K = ceil(q(p+m)):

    e = min(1, max(0, count(< v) + m + 1 - K, K - count(<= v)) / p)

The value at rank K - floor(m/2) has the smallest e, ties or not. The tests try every placing of up to 9 missing readings around up to
12 present ones, for ten quantiles. The bound always held, and was 0 exactly when no missing reading could change the answer.

## What to try next

- `PackedLongs` examines each page to choose among four codings. A variant that always packs plain pages † took a slide from 8.0 ms to
  5.9 ms and a checkpoint from 9.4 ms to 3.5 ms, for 5% more ring. It has since been adopted, so the tables above overstate the time and
  understate the bytes by about that much.
- Keep fine counts only for the buckets near each rank. That would save most of the windows' time, but a median that jumps would wait for
  86,400 reads of the ring. Not built.
- Update a sorted leaf by one merge when many of its pairs change at once.
