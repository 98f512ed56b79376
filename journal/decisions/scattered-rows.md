# Judging rows that come in no order

> **Overturned.** Open seconds [no longer use these tiles](dense-seconds.md).

## The problem

[Tiles](tiles.md) took judging from 15-26 ns a reading to 35-47 on shuffled rows, and from 13-14 to 21-24 on `messy`.

**Wrong guess: that it was all cache misses.** A second could open one tile for each 384 readings that it had. Shuffled rows want every tile at once, so about a fifth of them were listed.
That cost a branch that could not be predicted, a merge at the close, and eight times the [charge](price-of-a-reading.md).

## What was tried

`IngestBenchmark` with 400,000 plugs, in ns of thread CPU time a reading. Two alternating runs each, on a very busy machine. Each row includes those above it.

| judging / close | shuffled | `messy` |
| --- | --- | --- |
| before | 36, 32 / 12, 14 | 20, 18 / 16, 15 |
| Rows claim places until one fails, and are stored by a counted loop. A column of zeros is not stored. | 26, 31 / 12, 11 | 14, 15 / 14, 13 |
| **A second may open as many tiles as the open one before it could.** | 19, 21 / 8, 7 | 16, 15 / 14, 13 |
| A short loop first fetches the keys' newest times (`5507eb4a`). Not kept. | 19, 18 / 7, 8 | 22, 13 / 18, 12 |

The second before is replicated state, so replicas still agree on what is placed. Where it has closed already, as with a lateness of 0, the old rule holds.

Then three alternating runs of what was kept against `ba9c665c`, on a yet busier machine. They include the new charge, which zeroes each reused array.

| judging / close | before | after |
| --- | --- | --- |
| shuffled | 33, 41, 36 / 11, 14, 12 | 21, 16, 25 / 8, 7, 8 |
| `messy` | 20.6, 20.8, 19.9 / 19, 20, 18 | 18.9, 18.0, 19.3 / 16, 18, 19 |
| in order | 7.5, 5.1, 4.9 / 8.6, 6.3, 7.4 | 7.2, **6.1, 5.3** / 8.3, 7.1, 6.7 |

Shuffled rows are back at their cost before tiles. **`messy` is not**, and kept little of its first gain. Its runs of ids have gaps, so they take the scattered path, with two columns to store.
A kernel that expands such a run into its tile is the next thing to try. Rows in order were slower in two runs of three, but so was the leader's unchanged work, by as much.
