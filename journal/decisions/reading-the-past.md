# Reading the past

**Problem.** Surety could not show one saved reading, or what a table holds. One home's month of quarter-hour results, among 60,000 homes, timed out at 30 s, because its reader built a view of every row of every result.

## Readings and tables

The reader's node keeps the place, and a replica keeps nothing between pages. A page takes about 3 ms or 512 KiB. So any current replica can give the next one, an abandoned read pins nothing, and a move needs no care.

| choice | other options, and why not |
|---|---|
| Each slide is read at the partition that owned it. | A split's child also has the slides that it imported, so reading both doubles them. The simulation's check catches that. |
| The partition that is furthest back goes next. | One partition after another lets the floor overtake the later ones. |
| No floor is pinned. A read that is overtaken ends in 410. | A pin costs two commits for each read, needs a lease, and can fill a disk. |
| A read by key first finds its tiles, and passes their numbers from page to page. | Searching the keys for each page takes too long with millions. Passing ids would trust them across replicas with different floors. Tiles are matched again at each page. |
| A table's bucket is sorted by key before it is paged. | Its stored order changes as it is merged, so an offset would skip or repeat rows. |
| Leaders say how far seconds have closed. | The clock cannot tell a held second, and a follower may be behind. |
| A last barrier compares the stream's gaps. | A replica may hear of a removal before the reader's node does. |

**Pace.** Pages and lines are charged to the node's allowance for background work. That alone would make a look-up wait through the 380 ms after each close, so brief reads have a tenth of a core, and a second's work in advance. The first version only rested after a step. A thousand readers could then build a backlog of many seconds, and a node refuses copies at one second. So a replica now puts a read off while the backlog is over 50 ms.

**Void changes** are left out of a table's readings. Sent again to a copy, they would take effect.

**On the SQL port**, an end in an open second is an error, though Grafana's usual filter has one. Otherwise the same range would give more rows later.

## Results by key

A key that names the stream's first column is a share with one hash, so views, labels and failures needed no new rule. The replica cuts each stored item down to that hash, in its own format.

A view for each key suits only history. Once live, each would fetch all of its partition's changes every second, and after a failover a thousand subscribers resume from far back. So a read with a near end gets its own view, as do the first four others, and the rest share one for each partition.

## Measurements

All are from three nodes that shared three cores of a very busy machine, under a manual clock with no live load. They are a guide: **the targets have not been timed on a quiet machine, or beside Voltline's tasks.** Each read is of another home.

| | first version | now |
|---|---|---|
| one home's hour on `wild`, 7,000 to 33,000 readings | 0.5 to 1.1 s, with 100,000 plugs in one partition that was being split | 0.09 to 0.34 s, with 60,000 plugs in six |
| the same on the SQL port | 0.4 to 3.9 s | 0.25 to 0.40 s |
| one home's 2,880 results, in a partition of 10,000 homes, as one of six has among 60,000 | 3.0 to 4.4 s | 0.5 to 1.0 s; 2.6 s for the first after a restart |
| the same on the SQL port | 1.9 to 4.1 s | 0.7 to 1.0 s |
| all of 3.8 million readings: HTTP; SQL; to Parquet | 4.8 to 8.2 s; 7.2 s; 15 s | 6.2 and 7.9 s just after a restart; the others were not timed again |

- The hour's first version decoded every row of a tile, which was half of its profile. It now finds a key's rows by the bitmap, and decodes single values. The two runs differ in more than that, so the gain is not isolated.
- The month's first version decoded every column of 29 million rows, and the key twice. It now passes over pages that have no wanted row. The data was the same. Most of the gain in wall time is that a read no longer uses up the allowance for brief ones. What is left is reading 110 MB, and hashing each key; an index of keys in an item would spare both.
- Writing numbers through Jackson and `BigDecimal` was half of a large read's profile. Written directly, a line takes about 200 ns in place of 470, by the profiler. The whole read did not measurably gain on that machine.
- **A wrong guess.** Export first ran at 100,000 rows a second, and DuckDB's vectors were suspected. It was waiting: a split kept the cores busy, so the read had its least share.
