# Counting with no sort, and adding counts as bit planes

## The problem

Once blocks were [tiles](tiles.md), counts were the dearest work on a reading: 19 ns at each node. A slide of 400,000 readings of `moving` has 185,000 (value, count) pairs at six partitions, and 100,000 once merged.
Each pair was listed, packed, unpacked, placed, packed again, and then unpacked and applied four times, as it entered and left two windows.

## Counting a block

Values below four times the block's size each have a counter of one byte, and the others are radix sorted. On `moving` that sorts 2% of the readings.

At first there were twice as many counters, and each was cleared as it was read. Counting then took 4.0 ns a reading, since the counters left the cache between closes and came back by random misses.
Half as many, cleared in one sweep just before, took 1.9. The two were not timed apart, and the figures come from different profilers.

## Merging and windows

| option | |
| --- | --- |
| Flat arrays in place of the trees | The trees' dense leaves are such arrays already. The redesign measured 2.3-2.6 ms a slide against 3.6-4.3. |
| Slides wait, and are applied a bucket at a time | 1.6 ms in the redesign, nearly all after the answer. It keeps 16 slides on the heap, and does nothing for merging. Not built here. |
| Fine counts only near each rank | A median that jumps would wait for a day's ring to be read. Not built. |
| **Bit planes** | Kept. |

Most pairs lie where most values occur. There a bucket is stored as a counter for each value, sliced by bit. Adding two is a ripple-carry adder on words, 64 counters at a time, with no vector instruction.
A window holds such a bucket in the same form, so nothing is decoded, and the upper planes are seldom touched. A rank is found by counting bits.

A section is planes if those take at most so many bits for each pair. Pairs take about 7. One slide of `moving`:

| bits a pair | of a partition's 30,800 pairs | of the merged 100,100 | their planes, kB; all as pairs take 85 |
| --- | --- | --- | --- |
| 8 | 49% | 67% | 40 |
| 16 | 71% | 83% | 63 |
| **24** | **78%** | **88%** | **75** |
| 64 | 91% | 95% | 108 |

`CountsBenchmark moving 6 3 300`, one run each on a busy machine, with the plain kernels:

| median (least) | pairs, `78c767f2` | planes, `1bab38d4` |
| --- | --- | --- |
| two windows, ms a slide | 2.8 (1.8) | 1.8 (1.1) |
| merging, ms | 1.6 (1.0) | 1.1 (0.7) |
| loading a window, ms | 173 | 89 |
| a window's heap, MB | 2.3 | 1.4 |
| writing its checkpoint, ms | **3.5** | 5.7 |
| a day's ring, GB | **7.3** | 8.1 |

On `drift` the ring grows more, by about 30% as reckoned from one slide. In a node's profile, counts went from 19.0 ns to 15.7.

**Wrong guess: that 88% of the pairs were 88% of the time.** The other 12% lie far apart, so each misses the cache. They still take 1.6 ns in the windows' leaves, where all pairs took 3.1.
Adding the planes takes 0.6. The rest is counting itself at 2.0, and a fixed cost for each of a slide's 500 or so sections, in every one of the passes.
Letting only the sparse sections wait is the next thing to try. Larger partitions should have fewer pairs and sections for each reading, but none was timed.
