# Rows by column

## The problem

At 20 million plugs, the time from the globals to the rows was the longest step of a result, at 254 ms. Homes' rows took 93 bytes of heap a plug, and the lists of changed groups 19.
When [most plugs crossed the median at once](../measurements/the-uneven-benchmark.md), five million plugs made a result 4.4 s late.

A changed row went through each stage as several objects. Four hash tables held each home: in the regrouping, in the partition's table, in the view's copy of the feed, and in the view's table.
Two of them also kept every key's rank, to give changes in order. [An earlier estimate](cheaper-rows.md#what-is-left) that flat arrays would save only a quarter was wrong: it left out those look-ups.

## The design

- **Changes are columns**, the same vectors that expressions are evaluated on. A projection copies nothing, and the `Row` object remains only for `LIMIT`, for filters on globals and for subscribers who skip results.
- **Tables have no index.** A slide's changes are listed, sorted once by radix, and merged into pages that hold the rows in key order. Each column takes as many bytes as its widest number needs, so a home's row takes 10.
  Items and lines must be in key order anyway, and an item comes sorted, so the merge passes through memory once, forwards.
- **A regrouping holds its output back** until the slide's end. Where ids have no order, a home's plugs lie in many batches, and its row would otherwise change once for each.
- **Lines are written from the pages**, with no text kept between results. The texts of recent doubles are remembered for the length of one line.
- Sets of groups are bitmaps.

No item's bytes differ, and no stored format changed.

| option | why not |
| --- | --- |
| Carry each home's number along with its row, and index the tables by it | A number can pass to another home within one slide, and the view has no such numbers. The ranks would stay. |
| Pages in the items' own bit packing | One changed home in 50 touches every page, so each slide would decode and encode all rows. |
| One flat sorted array | Homes come and go every second, and each would move 40 MB at ten million plugs. |
| A path of its own for counts of truths by home | Perhaps three times as quick when all plugs cross at once, by arithmetic. It would be a second mechanism for one query. Not built. |

## Figures

Live on a quiet 32-core machine, with three nodes of two cores, a 60 s window and 28 s timed. One run each, of `21004cdf` and of the same with the first commit alone. Four clusters ran side by side, and the host took more from the old build's run.

| `switch`, 5 million plugs | before | after |
| --- | --- | --- |
| result delay: median, worst | 193, 4,424 ms | 100, 982 ms |
| rows and results, ns a reading at each node | 40.6 | 14.8 |
| the nodes' cores | 2.62 | 2.17 |
| the nodes' peak memory | 8.1 GB | 6.0 GB |

`wild` at four million fell behind in both builds, for [another reason](../measurements/the-uneven-benchmark.md#what-it-found-at-once). Its rows went from 39 ns to 17. **The target of 400 ms at ten million plugs of `switch` is missed.**

`KeyedBenchmark` with one partition of a million plugs of `wild` and a 120 s window, side by side on a busy machine. The rows' digests were equal.

| one task | before | after |
| --- | --- | --- |
| restoring from a checkpoint | 2,121 ms | 552 ms |
| globals to rows, median | 8.9 ms | 4.5 ms |
| the operators' heap | 50 MB | 11 MB |
| a view's heap | 38 MB | 6 MB |
| a view's first line; a line of changes; every row, the first time | 221; 5.1; 146 ms | 92; 3.8; 30 ms |

With two million plugs of `wild` and a 30 s window, still catching up under a manual clock on a full machine, the three nodes held 450, 461 and 470 MB after a collection, fixed costs included. The last two had views of both outlier tasks, which suggests 5 to 10 bytes a plug for those.
**That is about 230 bytes a plug in all, against a target of 130.** A live node has fewer seconds open, and was not measured.

The parts of the design were not timed apart.

**The price is paid by subscribers to every row**, whose texts used to be kept and copied, and are now written for each result. `RowsBenchmark` with 400,000 plugs, side by side on a busy machine, after both commits:

| median ms, before → after | partitions | a view's changes | then every row |
| --- | --- | --- | --- |
| `outliers_1h`, 60 plugs change | 0.4 → 0.4 | 0.7 → 0.6 | **2.7 → 8.1** |
| `plug_medians`, a quarter change | 159 → 35 | 227 → 84 | **15 → 60** |
| `typical_plug` | 435 → 129 | 131 → 92 | |
| `silent_plugs`, whose filter keeps objects | 1,057 → 908 | | |

The 60 ms were 141 until decimals were written without `BigDecimal`. Keeping the text of each unchanged page would win the rest back where few rows change, and was not built.

## What failed

**Charging a view only for what it holds.** Making a result in which every row changes takes several times what the packed rows do. Two tests of a full heap showed that a live view, once let in, then lost its room between two results.
So a view is charged for what its last result took, if that is more.

## Keys with many readings a second

On `uneven` the keyed operators took 38 ns a reading on the quiet machine, 28 of it adding each key's readings after its first to the bit planes, seven at a time.
Those readings lie together, so a key's count is now one count of bits, and a tile's counts are added at once.

With 400,000 plugs in `KeyedBenchmark`, side by side on a busy machine, a slide of one task fell from 41-50 ns a reading to 28-35. That commit also looks a run of rows with one key up once.
A first version found each key's rows and set its planes' bits in plain loops, which still took two fifths of the samples. Vector instructions now do both.

## One closing pass, and flat windows

Neither was built. On the quiet machine, from four million plugs up, counts take 6 to 7 ns a reading, the keyed operators 7 to 9 on `switch`, and the index 4. The aims were 6 and 4.

- All five decodings of a tile take 2.2 ns, and the totals that both tasks keep about 0.5. So a shared pass would save about 2 ns of 145, and tasks would have to leave and join it as they lag or fail.
- At 400,000 plugs of `wild`, counts still take about 20 ns on a busy machine, nearly all of it fixed costs of a slide's sections. The dearest method, the windows' sparse counters, takes 1.7 ns, and those are flat arrays already.
  Only counting once for each node, and not for each partition, would take much off.
- The dearest part of the keyed work is the kernel's copy of the expiring block, at an eighth of it.

## What is left

- When all plugs cross at once, a plug costs about 100 ns in a task on a busy machine, and a home 400 in a view. No method has a tenth of either.
  The other replicas then make their rows beside the view, on the same two cores.
- A slide's changes are sorted, merged and encoded in one step.
