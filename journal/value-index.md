# A value index in place of the band

It follows [keyed-threshold.md](keyed-threshold.md).

## The problem

When the fleet's median moves, the readings that it crosses change sides, and they are spread over the whole window. The band kept those near it on the heap, for each task apart.

- A move past the band read a slice of every block before the result: 450 ms for a sixth of Voltline, and seconds at 2 million plugs.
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

Each task still makes its own pass over the new and the expired block. Tasks have their own priorities, heap claims and failures, and one may be far behind another.
