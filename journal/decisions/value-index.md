# A value index in place of the band

It follows [keyed-threshold.md](keyed-threshold.md).

## The problem

When the fleet's median moves, the readings that it crosses change sides, and they are spread over the whole window. The band kept those near it on the heap, for each task apart.

- A move past the band read a slice of every block before the result: 130 to 870 ms for a sixth of Voltline, and seconds at 2 million plugs.
- It was capped at 14 MB, so the larger the partition, the sooner that happened.
- It needed blocks sorted by value, which cost more than the operator did.

## Options

| | outcome |
| --- | --- |
| A band for each run of slides, on the heap, as in `a769cd5` | Not built again. It is lost at a restart, and a range that is left and entered again is loaded again. |
| Index every reading once a minute, in unsorted cells | A prototype took 16 ns a reading for two tasks, without rows, and doubled the hour's disk. It read a cell of every run at every move, from mapped files, which `platform` does not have. |
| Track each plug's own median | The only prototype that was bounded for any threshold, at 34 to 196 ns, and with reads of history at random. It would be a second engine. |
| **Index only what is near a threshold, in sorted runs** | Built. |

## The design

- **Periods.** The window is 64 periods on a fixed grid of time. Each has a sample of its values, and *layers*: all its readings within some ranges of value.
  The first layer reaches a 16th of the sample on each side of the threshold. When a 32nd is left, another is read from the blocks, and each reaches twice as far as the last.
  So a gap of a kilowatt costs nothing, and a period's blocks are read a few times at most.
- **Runs are cut by size**, at 100,000 entries, and not by time. That caps the heap from a stream's first second, and bounds each step. What is not yet in a run is searched by one vector loop.
- **An entry has its slide.** So expiry costs the index nothing, and tasks that stand at different slides can share it. The first to take in a block feeds the index in that same pass.
- **Runs are sorted**, and each threshold keeps one decoded page of each. A small move reads nothing, and a large one reads adjoining pages.
- **Rungs.** Each key is also counted at a few fixed values, and a move starts from the nearest, for the price of copying an array. A tie of 2% gets a rung on each side and stays out of the index.
  A threshold from a shorter window, or one that has been seen to leap, gets 32 more, and the whole window indexed. One mechanism thus replaces the tie cells and the second engine.
- **Nothing is forced.** A checkpoint has each run's address and its directory's checksum, and the directory has each page's. Whatever is damaged or missing is read from the blocks.

## Measured

`KeyedBenchmark DIR PORT PROFILE 66667 both both both` times a sixth of Voltline over the true hour, with both outlier tasks. It counts the thread's CPU, with the reading of blocks
and the making of rows. The band is `c96ede81`, on sorted blocks, and the index is `7dc27bd0`, on tiles and with [cheaper rows](cheaper-rows.md). Both gave the same digest of their rows in every case.
The machine was full, and a case could vary twofold. `moving` ran three times each, side by side or in turn, and the rest once. Figures are of a JVM's last pass.

| | ns a reading: band | index | worst ms from globals to rows: band | index | index, bytes a reading |
| --- | --- | --- | --- | --- | --- |
| `moving` | 14.9, 14.9, 12.0 | 13.1, 14.8, 13.4 | 6.8, 14.1, 5.5 | 2.4, 2.5, 3.1 | 0.34 |
| the same in a JVM's first pass | 18.6, 20.1, 22.3 | 18.7, 28.7, 18.1 | 16.4, 17.0, 15.4 | 6.8, 9.5, 7.8 | |
| `lockstep` | 122 | 82 | 11 | 9 | 1.64 |
| `flip` | 50 | 33 | 19 | 15 | 0.41 |
| `crowd` | 13.5 | **20.1** | 13 | 4 | 0.43 |
| `short`: one task, against a minute's median; first pass | 68 | **97** | 15 | **40** | 1.84 |
| `leap`: one task, past up to half the hour every 7 s | 583 | 106 | 871 | 56 | 1.84 |
| `jump`: one task, past a tenth of the hour, where the plan expects no leap | 60 | **169** | 131 | **446** | 1.84 |

**On the plain trace the operator is no cheaper.** The gains there are that blocks need no sorting, a worst result of a third as long, a heap of about 20 MB against 60 to 80,
and a restore of 80 ms against 230 to 340. The first leap that the plan did not foresee reads whole blocks, where the band read slices. No quantile of the same readings over the same or a longer window leaps so,
but a mean can. Later leaps find rungs.

Three real nodes with 200,000 plugs and the true hour went through three pauses and three kills with no wrong answer. Their blocks took 2.0 bytes a reading, and the index 0.37.
A node that was then killed on that data, with no sender, served again after 6.0 s, with no AOT cache and three cores for all the nodes. The keyed operators had 6% of its CPU, and the compiler 55%.

Nothing is mapped or kept whole, so a window may be larger than the page cache, but **that was not timed**. One run that evicted the blocks and the index four times a second
was given up, on a machine with a load average of 90.

## Wrong guesses

- **"The band costs 40 ns."** That came from another harness. In this one, warm, it is 12 to 15, so the goal of 16 says little.
- **"The index can read its own blocks."** The first version did, after the window had. A test that bounds the readings read failed at 3.3 times the stream, and passes unchanged now that the window's pass feeds it.
- **"The hard cases are the index's."** On `flip` and `lockstep`, over half the time went on the rows of plugs that really change sides.
- **Plain loops are not nearly as good for the verdicts.** Two vector kernels were lost in a merge, and every test still passed. `moving` took 19 to 22 ns. A test now wants a vector kernel for every drill.

## Not built

- **One pass for all tasks.** Each still reads the new and the expired block, since tasks have their own priorities, heap claims and failures, and one may be far behind another.
  Reading and decoding are a quarter of the profile, so sharing them would save about an eighth with two tasks.
- **Expiring and entering a stretch together**, while its counts are in the cache. Adding to counts was 19% at 600,000 plugs. But expiry is now done before the slide closes, and would move onto the result's path.
