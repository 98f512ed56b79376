# Narrow lanes, and each key's counts as bit planes

## The problem

Work on readings took [73 ns at each node](../measurements/the-first-slices-together.md), against a goal of 30. The same tile was unpacked and expanded five times, in 64-bit lanes: by the counter, and by two tasks
as it entered and expired. Each task then went through its two arrays of 32-bit counts five times.
Memory alone would allow about 4 ns.

## The design

- **A tile is decoded to ints, and its zeros are never put back.** A comparison gives a bit for each kept value, and one instruction a word moves those bits to their keys.
- **Counts are sliced by bit**, as [the ranges' are](counts-in-planes.md). An hour's count takes 12 bits, and a tile's bitmap is added in 24 vector steps. Verdicts are a subtraction in the same form.
  There is no overflow, so the code for counts past 32 bits went, and so did the list of crossed keys: a whole tile is judged for the price of a few keys.
- Sealing, counting and the index use the same kernels. Numbers that do not fit an int take the old ones, and blocks have the same bytes.
- The part of an expired block that one task has read is kept for the next, in a buffer that is used again.

## Each slice

One profile each, by async-profiler, of `surety bench flat-out --window 300 --fill 900 --node-cores 2`, on eight cores of a busy Zen 5. All else in the node fell from 70 ns to 63 between the first two, so about a tenth
of that step may be the machine.

| ns a reading at each node | keyed | blocks | counts | judging | all four |
| --- | --- | --- | --- | --- | --- |
| `53330b7e` | 18.4 | 17.1 | 14.1 | 9.0 | 58.6 |
| `554b557c`: ints and planes | 11.6 | 13.8 | 13.5 | 7.9 | 46.8 |
| `286d77d6`: one read for all tasks, settled periods, wide leaves | 9.9 | 13.4 | 13.0 | 8.8 | 45.1 |

| change | its own methods, before | after |
| --- | --- | --- |
| Decoding, comparing and counting for two tasks | 7.0 | 3.5 |
| Verdicts | 1.3 | 0.7 |
| Sorting and writing the index, as ints in one pass | 3.3 | 1.1 |
| Sealing | 2.5 | 1.5 |
| Reading block files | 1.3 | 0.7 |
| The index's upkeep and heap count, with settled periods left alone | 2.5 | 1.4 |

The next slice was timed by `IngestBenchmark`, side by side, once:

| | before | after |
| --- | --- | --- |
| `0606f4c3`, ids a page at a time and plainer loops: leader / judging on `moving` | 12.0 / 6.7 | 10.8 / 6.3 |
| on `messy` | 22.3 / 14.8 | 22.3 / 12.7 |
| on `churn` | 53.6 / 15.0 | 54.6 / 14.8 |

## All together

**Work on readings fell by about a quarter, and the goal of 30 ns is missed.** `b1de9cae` ran alternately with `577d28a1`, which adds these changes alone, on a machine with only AVX2 and no other work. No answer was wrong.
Four profiles ran at once, on eight cores each:

    surety bench flat-out --profile P --window 120 --fill 250 --seconds 170 --node-cores 2 --check-homes 200 --stages --seed 518207

The JVMs were under a minute old, and their compilers still took 29 to 76 ns, so every figure is worse than a warm node's. The host was crowded in the first of the old runs.

| | four stages, ns: before | after | million readings a CPU-second: before | after |
| --- | --- | --- | --- | --- |
| `moving` | 109, 107, 109 | 84, 77, 83 | 1.64, 1.61, 1.51 | 1.69, 1.87, 1.67 |
| `messy` | 185, 178, 172 | 133, 128, 136 | 1.14, 1.16, 1.21 | 1.39, 1.43, 1.30 |
| `text-keys` | 140, 125, 133 | 94, 97, 97 | 1.16, 1.35, 1.25 | 1.54, 1.52, 1.51 |
| `churn` | 205, 192, 190 | 152, 149, 154 | 0.93, 0.92, 0.97 | 1.12, 1.10, 1.11 |

On `moving`, keyed work fell from 42 to 24, blocks from 31 to 24, and counts from 21 to 19. Judging did not gain: it took 14 before, and 14 to 16 after.

**What bounds it.** In the 45 ns profile no method has 1.4 ns. The dearest wait for memory or the kernel: windows' sparse counters, writing the block, keys' newest times, and matching keys.
Counts take 13, about half of it for the fifth of a partition's values that are too sparse for planes. Decoding and numbering batches take 8, most of which senders' ids would remove.
`hot-range` took 84 ns and `shuffled` 69, in one short, cold run each.

**Ten million plugs** took 40 ns in one run with a 20 s window, before rows were fetched ahead. Of that, 25 follow a close, which is 125 ms of two cores against a goal of 100.
About 3 of those ns learn rhythms in a stream's first minutes, and 6 make rows that change so often only in a short window. A close was not timed by the clock.

## Against the band

`KeyedBenchmark`, as in [value-index.md](value-index.md), with `c96ede81` and `bd23bc15` side by side on a full machine. Each is one JVM's last pass, and the rows' digests were equal.

| | ns a reading: band | now | worst ms from globals to rows: band | now |
| --- | --- | --- | --- | --- |
| `moving` | 13.5 | 9.0 | 7.1 | 2.9 |
| `crowd` | 12.9 | 8.5 | 6.2 | 3.4 |
| `short`, a minute's median | 60 | 33 | 4.1 | **6.3** |
| `jump`, a first leap that the plan did not foresee | 55 | **73** | 122 | **410** |
| `plug_medians`, with 10,000 plugs as below | 529 | 299 | 17 | 5 |
| `typical_plug` | 917 | 731 | 25 | 11 |
| `top_homes` | 99 | 81 | 1.4 | **2.5** |
| `silent_plugs`, which [gained earlier](cheaper-rows.md) | 413 | 48 | 8.3 | 0.8 |

A fifth of `plug_medians` was one cache miss for each plug's band. Those are now fetched 32 at a time, and changed rows 64 at a time. The two were not timed apart.
With `-XX:UseAVX=2`, `moving` went from 15.3 ns at `53330b7e` to 7.6.

**The price.** A crossed reading now steps through four planes. On `lockstep`, with a 600 s window, a slide fell only from 77 ns to 73, and globals to rows rose from 3.8 ms to 4.5.
The index's pages no longer hold steps between values, so it takes 0.42 bytes a reading, from 0.34. Compiling the kernels takes a starting node about 3.3 CPU-seconds, from 2.9.

## What failed

- **Leaves of 65,536 counters**, so that more cache misses overlap: 1.55 ns to 1.38, where I expected 0.4. They stay, since one count past 16 bits no longer slows its leaf.
- **Fetching the index's cursors ahead** (`be24fd44`). Searching is 36% of the true hour's keyed work, yet four passes took 7.5 to 10.6 ns, against 7.3 to 10.9.

## Not built

| | why |
| --- | --- |
| One pass that seals, counts and feeds every task | Decoding a tile again now costs 0.3 ns. Tasks would lose their own priorities, and expiry would move onto the result's path. |
| Counts made once a node | It would save about 5 ns flat out at 400,000 plugs. But estimates need each partition's counts of open slides anyway, and all counting takes 3.4 ns at 10 million. |
| Fine counts only near the ranks | At most 3 ns, and a median that jumps would wait for a day's ring. |
| A narrower index | Half as wide saves about 1.2 ns, which one more reading of the blocks costs. |
| Rungs for every threshold that might leap | It would end the first leap's stall, at the price of `short` for every mean or multiple of a median. |
