# Blocks sorted by value, and one column codec

> **Overturned in part.** Blocks are now [tiles in key order](tiles.md). The codec still serves batches, counts and rows.

## The problem

A closed slide is written once and read several times: to count its values, to enter and leave each keyed window, and
whenever the global median moves into readings that the keyed operators do not hold. The last needs only a narrow band
of values, but from all 3,600 blocks of an hour.

## Order

The starting design sorted by key, at about 1.2 bytes a reading. We sort by the first value column, then by key id.
Equal values are then adjacent, so counting needs no hashing, and a band of values is a run of pages.

Key ids pay for it: among non-zero loads they are in random order. A realistic block takes 1.56 bytes a reading, of which
key ids are 9.3 bits and loads 2.5. Reading a band of 2 W from a 63,000-reading block takes 20 µs; reading its key ids and
loads whole takes 4.4 ns a reading, or 280 µs. We did not build the key order ourselves. Pages have 256 rows, so a band
reads at most 512 rows too many; other sizes were not tried.

Sorting is on the latency path. With `IngestBenchmark` (realistic, ordered; medians of thread CPU time on a busy machine):

| close: sort, encode, append | ns a reading |
| --- | --- |
| radix sort by key id, set the least value's rows aside, radix sort the rest by value | 30 |
| the same, but rows go straight to their key's place when no key has two | 23 |

That is 1.5 ms for a partition's slide. The radix sort by key remains for sparse slides and repeated keys.

## Codec

`PackedLongs` against JavaFastPFOR 0.2.1, on one second of 66,666 realistic plugs; best of 600 runs on one core. Each cell
is bits a value, then ns to encode and to decode. The library's codecs ran on the raw columns, with no delta step.

| column | PackedLongs | LongAs2IntsCodec | FastPFOR128 (32 bits only) |
| --- | --- | --- | --- |
| time | 0.13, 1.1, 0.2 | 45.3, 7.9, 7.2 | |
| home (64-bit, in runs) | 12.2, 5.5, 1.5 | 71.7, 11.8, 13.1 | |
| plug (32-bit, random) | 32.4, 2.4, 1.6 | 40.3, 7.2, 8.7 | 32.1, 1.9, 0.3 |
| load | 10.4, 7.1, 2.2 | 26.7, 7.3, 5.1 | 12.9, 2.9, 1.3 |
| load, sorted | 2.5, 1.8, 0.8 | 15.1, 6.5, 4.0 | 7.0, 1.2, 0.4 |
| key ids by load | 9.3, 2.5, 1.3 | 23.7, 6.5, 4.6 | 15.6, 1.6, 0.5 |

FastPFOR128 decodes 1.6 to 5 times as fast, through unrolled code for each width. But our columns have 64 bits, where the
library's codec is larger and slower, and choosing among steps, runs and a common value would still be our code. So we
wrote the codec. Unrolled unpacking is the gain still to be had.

The first decoder for bitmap pages visited every value without a branch: 3.0 ns for loads. Filling in the common value and
moving only the marked ones took 2.2.

## Wrong guesses

We expected 4 bytes a reading in a batch, which assumes small ids. The generator's random ids alone take 5.6, and 12 when
shuffled. Only a dictionary shared between a sender and a partition would remove that.
