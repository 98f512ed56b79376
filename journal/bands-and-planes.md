# A band for each run of slides, and counts in bit planes

It follows [keyed-threshold.md](keyed-threshold.md), and shares the method of [dense-blocks.md](dense-blocks.md).

## The problem

On `drift` at 2 million plugs, results came 1.7 to 3.8 s late during a fault. The band was one range of values for the whole window, limited to 14 MB and 32 bytes a key. It was
extended by a pass over every block, and until that ended none of it helped. A move past it threw it away. Its cells also relied on blocks being sorted.

## Bands

Each run of up to 64 slides, or 2 million readings, now has its own band, sorted by value, with a cursor.

- **It is sized by rank**, from the samples in its blocks, so a gap of a kilowatt costs nothing. A fleet that triples gets bands that fit its new slides.
- **It is loaded alone**, in about a millisecond, when three slides' worth of readings are left. No median can use those up in fewer than three results. Runs come due at different times.
- **A move past one band searches that run's blocks**, and leaves the other bands as they are.
- **A huge tie** is a count for each key, shared by the runs that reach it. A band reaches over two at most.
- Together they hold 1/56 of the window, but at least 4 slides' readings, and at most 12 slides' and 3.7 million. A pivot that stays put takes a fifth of that, or half in a short window.

A band for each slide would be simpler. By my reckoning a move would then take five cache misses in each of 3,600 bands, or 5 ns a reading, so it was not built.
A new slide does get its own, until its run is complete.

`StoredThresholdTest` counts the blocks that a result must search, through a gap, a tie crossed every second, and a tripling.
Its first run searched 24 of 60, since a small run's sample put under one value on a side. A side now takes three at least.
The test then still passed with no loading ahead at all, so it also bounds the sum: 34 blocks in 140 results through the gap, against 386.

One live run had 2 million plugs on `drift`, a window of 150 s, three pauses and two kills. Every checked answer was right, and loading bands and crossing were 6.5% of the CPU. But three nodes and the
sender shared four busy cores, so its delays (median 260 ms, worst 2.0 s) say nothing about the target. That still needs a run on machines of its own.

## Counts

A key's two counts were the halves of one long, in an array that the compiler vectorised. Alone, a pass took 0.45 ns a key.

**Wrong guess: that it would in a node too.** There the passes were 5.2% of all CPU, about 1.75 ns each. Twelve operators take turns, so the counts are never in the cache. The cost was bytes, where
[it had once been instructions](operator-cost.md#counting-a-reading).

So each number is now sliced into bit planes, as many as it needs: 3.4 bytes a key for an hour. Adding a bitmap is a full adder over words. For the quantile p/q, the number is q times the
readings at most the pivot, less p times all readings. The verdict is then its sign plane, and the sweep for changed verdicts is an XOR. Sharing the count of readings between tasks, which was planned, would now save almost nothing.

| the `drift` case, a window of 1,200 s | globals to rows, median ms | slide, ns |
| --- | --- | --- |
| planes, with each crossed reading added alone (`0c828055`) | 2.10 | 73 |
| crossings counted in a byte for each key, then added as bitmaps (`679a3792`) | 0.71 | 49 |

Adding to one number ripples for a distance that cannot be predicted, and took about 30 ns.

## Rows

Three changes, in `e3ec2573`.

- A plug's last row took 40 bytes for each task, mostly keys. An id is reused only after its row is withdrawn, so the key table can supply them, and a row takes 8.4 bytes. At 10 million plugs that is 630 MB less on each node.
- A base made and sorted an object for each home. It is now copied into columns and sorted by radix, in 100 ns a home. The old way was not timed alone.
- `silent_plugs` made two rows for every plug every second, and evaluated each again when `window_end` moved, only to drop nearly all. Its `HAVING` is now tried on the columns first.
  With 30,000 plugs and 300 s, that and blocks in key order took it from 976 ns a reading to 144, of which half is now the queues for `MAX`.

Sums decode every value, which costs 5 ns in the new blocks against 3. `top_homes` went from 184 ns to 214, and a sum for each plug from 226 to 242.
Loading a window also spends 300 ns on each plug's first row. Three quarters of those sums' cost is changed rows passing through the stages as objects, which was not changed.
