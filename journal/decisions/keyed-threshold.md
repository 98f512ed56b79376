# Comparing 400,000 medians with a median that moves

> **Overturned in part.** A [value index](value-index.md) replaced the band, and blocks are [no longer sorted by value](tiles.md). Two counts for each plug still stand in for its median.

## The problem

A plug's median is above M exactly when fewer than ceil(n/2) of its readings are at most M. So two counts for each plug
replace its median, and a block sorted by value updates them with one binary search and two loops. The hard part is that
M moves: the readings between the old and the new M change sides, and they are among 240 million on disk for each
partition. A node has 12 such operators and 1.5 GB in all, and they share their loops with ingest.

The starting design keeps the 2% of the window nearest to M in memory, and rebuilds that band by a full scan (3.5 s).
It timed only a median that stays put.

The figures here are those of this decision. [operator-cost.md](../measurements/operator-cost.md) has later and lower ones: it brought
back the sweep over all groups, stopped decoding most values, and added checkpoints.

## Method

`KeyedBenchmark`, in the operators' tests, writes 4,200 seconds of one partition (66,667 plugs) to real block files,
which stay in the page cache. It loads the first hour, then slides it 600 times, calling `prepare` between results. The
figures are the thread's CPU time on one pinned core, without garbage collection. They include reading and decoding both
the entering and the expiring block; in a node the entering one is already decoded, and tasks share the expiring one.

All are single runs on a busy 32-core EPYC. One case gave 21 to 35 ns in different runs, so only large differences count.

| case | the threshold |
| --- | --- |
| a profile's name | the partition's true 1-hour median on that generator profile |
| creep | on `moving`, rises by a tenth of a slide's readings in rank at each slide |
| drift | the same by a whole slide's readings, which is the fastest that a median can move |
| jump | moves by 10% of the window at once, every 60 s, as a threshold from a shorter window can |
| flap | on `realistic`, crosses the tie at 0 W at every slide |

## Options

**A. Rebuild by full scans.** When M nears the band's edge, read every block whole and centre a new band on M.

**B. Extend from slices.** Blocks are sorted by value, so `readBetween` fetches a few pages of each. When one side of
the band runs short, load only the adjoining range, and drop the far end of the other side.

Both were measured at 87b984f, with the same cells and memory limit. A was deleted in 31c230e.

| ns for each reading | A | B |
| --- | --- | --- |
| `realistic` (M stays at 0) | 16 | 15 |
| `drift` profile | 23 | 24 |
| `moving` | 60 | 28 |
| creep | 104 | 33 |
| drift | 930 | 113 |
| jump | 342 | 125 |
| flap | 205 | 227 |
| slowest result in jump, ms | 1,500 | 458 |
| heap, MB | 22-34 | 16-29 |

B is kept. It costs the same where the band suffices, and 2 to 8 times less where it does not. In flap both pay for the
rows of the many plugs that really change sides, 12 ms a slide. B gave 15 ns on `one-value` and 33 ns on `surge`.
Except in jump and flap, rows followed their globals by 0.02 to 0.8 ms at the median, and 13 ms at worst.

## How the band is kept

- **Cells** are adjoining ranges of values. Each is a queue of (group, offset of the value) in slide order, usually 4 to
  6 bytes a reading. No slide is stored: the expiring block is read anyway, and shows how many to pop from each cell.
  The price is that two cells cannot merge unless they are empty.
- A cell splits at a sampled median when it holds half a slide's readings (16,384 at most), so a small move of M costs
  less than a slide, whatever the window's length.
- A value that more than two readings a group share becomes **a count for each group**: 0.5 MB for any size of tie.
- **Nobody knows which range of values will fit.** A load starts unbounded, and drops its far cells whenever it uses more
  memory than its share of the blocks has earned. That needs no histogram, and passes over gaps for free.
- A move past the band applies the crossed readings straight from the blocks, and fills a new band in the same pass.
- A measure that is not the first value column runs the same code on whole blocks, at about A's cost.

## Wrong guesses

- **"A sweep over all groups is nearly free."** The first version looked at every group once a slide, and I expected 1 ns
  each. It was about 28% of the profile's samples, and nearly all of the delay from globals to rows: 0.42 ms on
  `realistic`. A verdict can change only when a group's weighted balance of the two counts is near 0, so the counting loop
  now notes those groups (064e6f2). That delay fell to 0.03 ms. Total CPU fell less than the noise, since the loop got slower.
- **"5 ns a reading, and 2 to 3 ns to load."** Decoding a block's key ids and values alone takes 4 to 6 ns, much of it in
  allocating and filling fresh arrays. That is over half of a load (7 to 11 ns, or about 2 s for each partition and task)
  and of a slide on `realistic`. Outside the band only the split point is needed, not the values, so the next gain is a
  block that can find a value's position, and decode ids, without decoding its value column.
- **"Trim a side to its budget."** One large cell could leave the trimmed side short. Loading it then trimmed the other
  side, for ever. A test that `prepare` comes to an end failed for 2 seeds in 100. A trim now keeps the cell that
  crosses the limit.

## The other aggregates

Measured in the same way on `realistic`, for each plug and summed by home. When sliding, many rows change every second,
and that is most of what COUNT and SUM cost.

| | plugs | load, ns a reading | slide, ns a reading | heap, MB |
| --- | --- | --- | --- | --- |
| COUNT | 66,667 | 4 | 158 | 9 |
| SUM | 66,667 | 6 | 254 | 10 |
| MIN of the time | 66,667 | 37 | 846 | 161 |
| MEDIAN, selected | 20,000 | 480 | 1,702 | 32 |

- **MIN and MAX.** The usual monotonic queue holds every reading of a rising column: by arithmetic, 3.8 GB here. So the
  window keeps one candidate for each sqrt(window / slide) results, and the oldest such period is read again from the
  blocks just ahead of expiry. Starting that only at the first expiry stalled one result for 437 ms; now the slowest takes 59 ms.
- **Selected quantiles** use a counted B-tree for each group, with varint leaves, about half a byte a reading here. The
  starting design's sorted window took 8 bytes and 870 ns, so this buys memory with time. Holding back each group's
  latest change, so that repeats and cancelling pairs skip the tree, took it from 749 and 2,139 ns to the figures above.
  It has not been profiled.
