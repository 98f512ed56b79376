# Judging by bitmap, and sealing ahead

## The problem

On `wild`, verdicts took 51 ns a reading at each replica, against 3.7 on `moving`. A reading raised its key's newest time, and was put at its key's place in a [tile](tiles.md): three cache misses, unless its id followed the last. A key's second reading in a second was listed, at 48 bytes of charge. Open seconds took 47 bytes a plug.

## What a miss costs

A small program touched arrays by id, for 50 batches a second that were each sorted by id, on six partitions. The machine was busy, so only the ratios count.

| for each row, at 4 and 10 million plugs | ns |
| --- | --- |
| test and set a bit, and append 8 bytes | 4 to 5 |
| raise a `long` by id | 12 to 16 |
| an `int`; a `char`; a `byte` | 11 to 17; 10 to 15; 10 to 13 |

Sorting does not help, since a batch has one id in 75. Nor does a narrower array. So a row may touch a bitmap, and nothing else of its key's.

## Options

| design | for | against |
| --- | --- | --- |
| Keep the tiles, and fuse the loops | Small. `messy` 21 to 15.5 ns. | Shuffled rows gain nothing. |
| One cell by id, with time and value | One miss, and a search is one look. | 12 ns in a prototype, and 8 bytes a key for each open second. |
| The log's sorted runs are the open second | No copy, and 4.4 bytes a row. | A resent row must be sought in every run, 50 to 150 of them. All sorting falls on the close. Reasoned, not built. |
| **Piles by stripe, a bitmap, and a block sealed ahead** | Any order. A search is a rank in the block, or a scan of one pile. | A second that gets stragglers is sealed twice. |

## The design

- A slide is listed until it has 384 readings and 96 for each stripe of 4,096 ids, or follows one that had. Then it is `DenseRows`.
- A row whose bit is clear is new. It is copied to its stripe's pile. Newest times hear of it when the slide is sealed, and the bitmap answers for them until then.
- Where over one row in 64 is a key's second, as on `uneven`, rows raise the newest times as they come. That miss is cheaper than a search.
- Once later slides have half as many readings, the slide is sealed into a block of about 3.3 bytes a row. Stragglers make new piles, and only their stripes are encoded again.
- A snapshot holds that block, which depends on the set of readings alone.

Replicas seal at different times, for snapshots and previews, and so differ in what they have put off. Three rules keep their verdicts equal. The charge goes by the log's settling, never by what is on the heap. The bulk path takes only rows that the single one would, and never one that changes a row's price. And a slide with packed readings first has every time noted, since "is it after the newest" decides whether a spill is searched.

The old tiles stay as `OldTiles`, without their fast paths. What they charged decided refusals and spills, so old logs cannot replay without them.

## Measured

One thread applied six partitions' entries, 50 a second, of the benchmark's traces. On `wild` a tenth of the rows came up to 3 s late, and one in 80 was sent again. *Apply* is decoding, verdicts and sealing ahead. *Close* includes a disk in memory. Every block had the same readings before and after. These are single pairs, run side by side on a machine with three times more work than cores, so times are about twice too long, and only large ratios mean anything.

| ns a reading, before and after | apply | close, less the rhythms | open seconds and caches, bytes a plug |
| --- | --- | --- | --- |
| `wild`, 4 million plugs | 136, 72 | 40 with them, 20 | 42, 26 |
| `uneven`, 2 million | 85, 85 | 58 with them, 10 | 81, 38 |
| `moving`, 4 million | 9, 23 | 14 with them, 4 | 31, 28 |

Only the first slice was timed on a quiet 32-core machine, three times alternately. It had none of the later tuning. Apply on `wild` at 4 million took 65, 79 and 93 ns before, and 43, 43 and 81 after. On `moving` it took 7, 7 and 13 before, and 15, 16 and 31 after, while its close fell from 11 to 9.

So the checkpoint of 7 ns for verdicts is missed by far. The prototype's floor had no resends, stragglers or codec. **A tidy fleet pays more in all**, about 5 ns on the quiet machine, since its rows now go through piles where they used to be copied to their places. Its close is shorter.

Newest times are ints from a base while they span under 24 days. That took the key table from 39 to 35 bytes a key at its worst.

## What failed, or was left

- **Touching the newest times first**, so that misses overlap: 39 and 48 ns against 43 and 47 on `uneven`. Dropped.
- **Touching the piles' tops first:** 6 to 9 ns against 6 to 10. One interleaved array for each pile took 13.
- **Stripes of 32,768 ids** make dealing take 3.5 ns against 6 to 10, but a scan eight times as long. Piles are runs of sorted rows, so a search could try first the run that matched last. That is the next thing to build: dealing and searching are about two fifths of the work.
- **Milliseconds stored apart** would cut what expiry reads from 3.3 to 2.0 bytes a row. But four fifths of the time that a node spent reading blocks on `wild` was for resends, which need both parts and would read twice. Expiry's reads were 0.5% of its CPU. Not built.
- **More than 4 million keys a partition** is not cheap: a stamp has 22 bits for the id, in piles, lists, pages and the hash table.

## Expiry from a cold disk

The kernel reads ahead only as far as the device is set to, often 128 KB, and a read that misses stops the worker. So reading a block from its start now has the next one fetched, on another thread. Reading evicted blocks of 3.6 MB in pieces took a median of 4.4 to 5.0 ms without that, and 1.1 ms with it. The blocks were read last to first, since this disk reads 8 MB ahead by itself. A disk of 125 MiB a second would take 27 ms for each. The true hour was not run.
