# Finding each key's own quantile

## The problem

`surety bench examples` showed `plug_medians` and `typical_plug` at a quarter of the outliers' throughput or less, the worst
of all examples. Each key had a counted B-tree with varint leaves. A reading searched it three times: to enter, to expire,
and to find the new median. Successive readings belong to different keys, so each search began cold.

## Method

- **One operator:** `KeyedBenchmark DIR PORT PROFILE 10000 QUANTILE`: thread CPU time for 10,000 plugs and a true hour,
  with the medians summed by home.
- **Nodes:** the command in [past runs](../measurements/past-runs.md#the-examples), before and after.

The machine was a shared 32-core EPYC with a load average of 20 to 40. Ranges are two runs, and the rest are single runs.

## The design

1. **A band for each key and quantile:** 16 neighbouring values with their counts, and the readings below and above them.
   A reading moves the rank by at most one, so the band usually answers. All bands lie in one array.
2. **A log for each key.** Changes are appended, and reach the tree sorted and netted, when the log is full or the rank
   leaves its band. A leaf is rewritten once for a batch. The log holds 128 to 4,096 bytes, by the key's readings.
3. **Key order.** A key's entering and expiring values wait in an array, and one sweep applies them. For keys that report
   once a slide, that walks memory in order with no sort.
4. **Only a changed answer touches a row.** Before, any change to a tree had its row built and compared.

If the rank leaves its band at every slide, the cost is about the old one: a small merge and a search. Nothing depends on
the window over the slide. The four went in together (9149c82), so their separate shares are unknown.

| | `realistic` before | after | `moving` before | after |
| --- | --- | --- | --- | --- |
| slide, ns a reading | 1,190 | 350 to 365 | 2,070 | 640 to 815 |
| load, ns a reading | 464 | 120 to 160 | 640 | 165 to 185 |
| globals to rows at p50, ms | 7.4 | 2.7 to 2.9 | 12.7 | 5.9 to 7.9 |
| heap for 36 million readings, MB | 15 | 23 | 47 | 55 to 63 |

The price is 0.8 to 1.6 kB more for each key, in bands and logs.

A profile of the nodes then put the quantiles at 12% of their CPU, and the rows that follow at the partitions at 13%. The
largest part of that was taking a slide's changed rows from a hash map and sorting them. They are now kept in the order
that they changed. That was measured only together with the rest:

| readings a CPU-second, three replicas, 50,000 plugs | before | after |
| --- | --- | --- |
| `plug_medians` | 226,000 | 382,000 |
| `typical_plug` | 186,000 | 308,000 |
| `service_latency`, with up to 18,500 readings a second for a key | 442,000 | 542,000 |
| `service_latency`, 5,000 a second, with its true 5-minute window | 257,000 | 249,000 |
| `outliers_1h`, as a measure of the noise | 783,000 | 665,000 |

**A misleading first figure.** Run alone on fresh nodes, the old `plug_medians` gave 159,000, against 226,000 after other
tasks had warmed them. The JIT compiler took 23% of the CPU in a profile of a fresh run. So both columns come from the same sequence of tasks.

## Reading a band without merging

With a true hour of `moving`, 43% of a slide went on reloading bands, nearly all of it in merging the key's log first: a few dozen
changes, spread over most of its leaves. Now the log is laid over the few values that are read from the tree, and merges only when full (`b4b71ff`).

Variants ran side by side on a busy machine, so compare only within a row. The figures are ns a reading to slide.

| attempt | before | after | |
| --- | --- | --- | --- |
| Copy a leaf's untouched values without recoding them | 799 | 695 | Kept. |
| That, with leaves of 448 or 960 bytes in place of 112 | 822 | 881, 903 | The heap fell from 52 MB to 38 and 37. 240 bytes was kept. |
| No merge for a reload | 827 | 624 to 680 | But every key's log then filled in the same slide, and p99 went from 17 ms to 70. |
| **All that, with logs twice as large and of staggered sizes** | 997, 774; `realistic` 316 | 806, 680; 252 | 45 MB, and p99 no worse than before. |
| The same with bands of 32 | as above | 905, 718; 328 | Not kept. |

I expected to halve the cost, and gained 12% to 20%. What remains is spread out: merging, sorting the log, and a cache miss on each append to it.

On nodes, old and new ran side by side with 50,000 plugs, `--window 120 --seconds 240`. This includes the gains of [cost.md](../measurements/cost.md).

| readings a CPU-second | before | after |
| --- | --- | --- |
| `plug_medians` | 246,000 | 273,000 |
| `typical_plug` | 164,000 | 193,000 |
| `service_latency` | 374,000 | 490,000 |

A later run of all the examples, on a busier machine than the first table's, had `plug_medians` at 250,000 and `typical_plug` at 210,000, against 870,000 for `outliers_1h`.
So the gap to the outliers did not narrow.

The dry run gave 24 MB for the 52 that the benchmark held on `moving`: it left out the logs, and took the sizes of `realistic`. It now gives 52 for 45.

## Considered, and not built

- **No tree: reload a band from the blocks,** as thresholds do. Among thousands of keys some band runs out at every
  slide, and each reload reads the whole window.
- **An unsorted queue for each key,** with a selection to reload the band. It stores every repeat, and a reload costs the
  key's whole window, which is a million readings for a busy service.

## What is left

- These two tasks are still the slowest, at about a quarter of the outliers, which have gained more. Their rows change often, and each passes through
  the stages as an object. With a 120 s window, `plug_medians` sends 81 MB of results where the outliers send 0.5.
- A restart loads the window from blocks, with no checkpoint.

## A regression that was not there

One run of the examples' table came out up to half below the last, so we ran `88ba0ad` and `873efff` alternately, three times, on a quiet 32-core machine.
Two clusters ran side by side, on six cores each, with `bench examples --window 120 --seconds 240 --sizes 50000 --seed 31`.

| thousands of readings a CPU-second | `88ba0ad` | `873efff` |
| --- | --- | --- |
| `outliers_1h` | 445, 554, 471 | 650, 726, 663 |
| `top_homes` | 451, 521, 518 | 667, 661, 557 |
| `plug_medians` | 233, 245, 238 | 273, 274, 219 |
| `typical_plug` | 246, 241, 252 | 259, 242, 230 |
| `fleet_24h` | 534, 596, 609 | 827, 898, 869 |
| `silent_plugs` | 253, 316, 326 | 325, 396, 317 |
| `service_latency` | 349, 325, 363 | 399, 445, 369 |
| `debs_outliers_1h` | 534, 535, 550 | 712, 717, 797 |

No task is clearly slower. But the two per-key quantiles gained nothing from cheaper ingest, so they now cost about 2.6 times as much as the outliers.

## Slices, and a third pass

One slide of a costly task was seen to hold up ingest. The quantiles were already sliced, but they counted a change as 10 readings' work when it costs over 25. The real gap was in the
stages: one that reads a global went over all its rows in one turn whenever the global changed. It now takes 1,024 rows at a time, the last stage first, so that none gets input while half done (`ca246bc`).

| `KeyedBenchmark`, 80,000 plugs, 120 s, single runs | longest call before, ms | after |
| --- | --- | --- |
| `kept`: each plug's median, compared with a global | 57 | 8.8 |
| `QUANTILE`: the medians, summed by home | 17.7 | 9.1 |

With a row for each plug the longest call is still 33 ms or more. That is probably the base, which is sorted and encoded in one turn.

In a profile of nodes that ran `plug_medians`, three things stood out, and changed together in `f9efee9`:

| | share of CPU | change |
| --- | --- | --- |
| finding a changed row by its hash | 10% | Changes come in about the order of the rows, so the next 16 are looked at first. |
| appending to a key's log | 7.5% | Up to eight changes wait in one dense array, at 130 bytes a key. |
| sorting a log | 6.6% | A value and its count are sorted as one number where they fit. |

| `plug-rows`, ns a reading to slide; two runs each, side by side | before | after |
| --- | --- | --- |
| 50,000 plugs, 120 s | 538, 564 | 453, 456 |
| 10,000 plugs, a true hour | 751, 754 | 646, 692 |

I made an old mistake again: at first every key's eight changes went to its log in the same slide, and p99 rose from 44 ms to 59. Keys now wait for five to eight, and it is 45.
With the true hour p99 still rose, from 13.5 ms to 15 and 18. The gap to the outliers remains: their operator takes about 10 ns a reading.

## A queue for small groups

Keeping the trees was still 43% of a slide with a 300 s window, and nearly all of a load. But a plug's tree is asked only when its band runs out.
The unsorted queue that was rejected above is now used for groups of up to about 8,000 readings (`e194a7da`). Larger ones move to a tree, which answers both objections.

Values are packed 64 at a time, and expiry is a count. A band is loaded by unpacking the key's window, and a quickselect on vector kernels.
That is dearer than a search of the tree, so an hour's bands hold 64 values: with 32, a slide took 702 ns against 512, though the first ran under a profiler.

| 10,000 plugs of `moving`, the true hour, in turn, with [cheaper rows](cheaper-rows.md) | before | after |
| --- | --- | --- |
| `plug_medians`: ns a reading to slide | 764, 717, 860 | 443, 476, 571 |
| to load, as a restart must | 152, 160, 230 | 34, 33, 51 |
| its worst ms from globals to rows | 22, 21, 31 | 33, 26, 39 |
| `typical_plug`: ns to slide | 903, 1,104, 1,157 | 629, 974, 866 |

I expected about 275 ns. Loading bands, cache misses within them, and the rows now share the rest. A key takes 0.3 kB more, and there is still no checkpoint.
Trees lost the array in which eight changes waited, since a group's readings now come together. `service_latency`, which uses them, was not timed against the old code.
