# Readings at their keys' ids, and blocks of tiles

> **Overturned in part.** An open second is now [a bitmap and piles](dense-seconds.md). Blocks are still tiles.

## The problem

Flat out, judging, blocks and counts took 88 to 114 ns of a reading's 190 to 235 at each node. The largest part was [sorting a block by value](block-format.md) and encoding the key ids that this
shuffled. Only the keyed threshold needed that order, and its value index no longer does.

The floor is set by memory. A reading's 2 bytes come in, 8 of its key's newest time are read and written, 4 are written and read again, and 2 go out: about 2 ns.

## An open slide

| option | why, or why not |
| --- | --- |
| One array by key id for each slide | Days of sparse seconds may be open, and each would cost the whole fleet. |
| The senders' packed runs, as in [the redesign](../measurements/the-redesign.md) | Judging took 1.6 ns, but the leader sorted and packed for 27 to 135, and holds, spills and old logs all needed new rules. |
| **Tiles of 1,024 ids, one for each 384 readings, and a list for the rest** | Kept. |

The list is the old open slide. It takes a key's second reading, and all of a sparse slide's. So packing, spills and their formats are as they were, and an old snapshot is a slide with no tiles.
A full tile takes 4.2 bytes a reading, where the list takes 12 or more. Milliseconds and high halves take nothing until one is not 0.

## A block

A tile has each key's earliest reading, and then the others by key and time. So **its bytes depend on the set of readings alone**. That is what makes the upgrade safe: a sorted block has lost the
order of arrival, yet converts to the bytes that a replay makes. Three things needed care there.

- A replay that finds other bytes in the log takes them for another history, and drops all later blocks. It now compares an old block after converting it.
- A split's child counts how many readings of a large slide it has imported. After the upgrade those are other readings, so it begins that slide again.
- Old logs name spilled pages by offset, and the pages depend on the order of a key's readings. So old entries place nothing.

An old block is converted at each read that misses the cache, and is gone within a window. That takes 14 ns a reading, or 20 CPU-seconds at a node for each pass over Voltline's hour.
On `moving` a block takes 1.81 bytes a reading, from 1.98, and on `messy` 3.19, from 3.25.

## What each change gave

`IngestBenchmark`, six partitions of 400,000 plugs in all, in ns a reading. The machine was very busy. The middle row is single runs, and the others are three alternating ones.

| leader / judging / close | `moving` | shuffled | `messy` |
| --- | --- | --- | --- |
| sorted blocks, `78c767f2` | 13-15 / 9-11 / 24-33 | 56-68 / 15-26 / 25-29 | 39-41 / 13-14 / 29-33 |
| tiles, `7cbc21e7` | 15 / 9 / 11 | 61 / **51** / 15 | 39 / **28** / 18 |
| with the changes below | 12-14 / 7 / 8-9 | 66-70 / **35-47** / 12-15 | 29-34 / **21-24** / 16-17 |

**Wrong guess: that placing a reading is as cheap as appending it.** It is for a run of ids. A shuffled row misses the cache, so judging doubled, and took back what its close had gained.

| change | what showed it |
| --- | --- |
| Scattered rows claim their places 64 at a time, and are then stored a column at a time. | Shuffled judging went from 51 to 32 in single runs. |
| [Rhythms](keys-that-owe.md) skip the keys that were also in the last second and expect that, 64 at a time. | They were 6.7 ns of a close of 13 in a stream's first 100 s. The close fell to 8. |
| Rows that came while a manual clock was catching up take the bulk path too. | They went one by one, for about 2 ns a reading in a node's profile, which then vanished. |
| The leader looks eight ids ahead, and follows keys that joined late with a second cursor. | On `messy`, hash lookups were 7 to 9 ns of the leader's 37. |
| Decoding by [kernels](vector-kernels.md) | Unpacking for judging went from 3.0 ns to 0.5-0.8 in a node's profile. |
| Storing straight into the tile of a batch's middle row (`ee29b356`) | `messy` judging 19-23 against 21-24, and shuffled 27-33 against 35-47, which it should not affect. Taken for noise, and not kept. |

Two planned things were not built. **One pass that seals, counts and expires** would save decoding the block for its counts, under 1 ns, but tasks stand at different slides after a restart.
**Sealing in slices:** sealing 1.67 million readings, a sixth of ten million plugs, took 3.0 to 3.6 ms before the write.

## In a node

`surety bench flat-out --window 120 --seconds 700 --node-cores 2 --stages`, alternately, with no wrong answer. The later commit also has [counts in planes](counts-in-planes.md), the value index and the operator host.
Its third run waited 186 CPU-seconds for a crowded host. Blocks include the keyed operators' reads of them, and judging the leader's share.

| ns a reading | `744a05a9` | `595071bd` |
| --- | --- | --- |
| judging | 23.2, 19.7, 20.1 | 11.3, 10.8, 14.2 |
| blocks | 64.2, 50.7, 47.5 | 26.0, 24.5, 33.4 |
| counts | 26.8, 22.7, 20.8 | 17.0, 16.7, 24.0 |
| **together** | **114, 93, 88** | **54, 52, 72** |
| million readings per CPU-second | 1.42, 1.68, 1.73 | 1.81, 1.87, 1.29 |

**The goal was 12, and is missed.** That machine, a Zen 3 with no AVX-512, is slower than the kind on which the goal was set, where these stages took 46 to 51. On a very busy one of that kind, one profile of `595071bd` gave:

| | ns | the largest parts |
| --- | --- | --- |
| counts | 15.7 | See [their entry](counts-in-planes.md). |
| placing and sealing | 9.0 | The kernel's write 2.7, keys' newest times 0.9, packing 0.6 |
| leader, a third of | 5.5 | Decoding and matching keys, which senders' ids would remove |
| judging | 4.0 | Decoding 1.5 |

No other method has 1 ns. What is left is many short passes, and fixed costs for each batch and slide. On `messy` the same four took 16, 31, 23 and 12: a batch with one late row is
encoded and decoded again at the leader, and scattered rows cost 10 to place. A little later they took 12, 15, 11 and 7 on `shuffled`, and 17, 10, 36 and 9 on `text-keys`, where the leader
decodes each key to a string and then compares it.

What tiles are charged against the heap has [its own entry](price-of-a-reading.md).

## Small changes that gave nothing

In-process, in ns of thread CPU time a reading, alternately, on a very busy machine. Counts and medians had the same digest in every run. None of these was kept.

| change | before | after |
| --- | --- | --- |
| No streams and no hash of the schema for each batch (`0703be97`): judging | 7.5, 6.7, 5.1 | 6.5, 6.3, 6.3 |
| No call inside the counting loop (`fc4ed57d`): counting | 4.6, 5.0 | 5.1, 5.2 |
| A kernel also picks out the large values first (`4069a0e7`): counting | 4.6, 5.0 | 4.3, 5.0 |

**The size of a partition matters more.** With six of them:

| plugs | judging | close | counting | merging | two windows |
| --- | --- | --- | --- | --- | --- |
| 400,000 | 5-7 | 7-8 | 4.6-5.0 | 2.2-2.3 | 4.7-5.2 |
| 2 million, one run | 4.1 | 6.3 | | | |
| 4 million | | | 3.9-4.2 | 0.4-0.5 | 1.0-1.2 |

So sparse count sections cost a large fleet under 1.5 ns, and letting them wait was not built. Such a fleet is at about 16 here against the goal of 12, and 400,000 plugs at about 25.
A quarter of that close is the simulated disk. The largest parts left are the counters' random increments, and the five passes that sealing makes over a tile after widening it to longs.
