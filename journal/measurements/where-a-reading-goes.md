# Where a reading's time goes, and what that led to

**At 7 million plugs of `wild`, live on three two-core nodes, a reading now takes 615 to 654 ns where it took 731 to 748. That is 1.5 to 1.6 million a CPU-second, and the target is 5. The nodes take a tenth more memory for it. Ten million plugs are not carried yet: in one run they went live, which they had not, but results then stayed about 10 s late.**

## The whole process

[The stages' gains had not added up](uneven-fleets-measured.md), so all of each node was sampled with async-profiler, kernel stacks included. Nanoseconds are for a saved reading of `wild`, **over all three nodes**, with the kernel's part in brackets. The window was 60 s, full and expiring, and the JVMs two to four minutes old.

Three nodes and the sender shared five cores of a machine with two to four times more work than cores. So each column is one run, times are perhaps a third too long, and only shares count. The first and the third are of `a82ebbd6`. The second has the changes below, and other work that had landed by then. The last two have most of those changes.

| | live, 4 million plugs | the same, after | flat out, 10 million | flat out, 1 million, after 700 s | flat out, 2 million, text keys |
| --- | --- | --- | --- | --- | --- |
| leader: decoding and proving ids | 54 (2) | 51 (3) | 49 (1) | 33 | 56 (4) |
| leader: late rows, and resends of closed seconds | **93** (31) | 38 (2) | **136** (56) | 24 | 74 (2) |
| decoding the log | 17 | 18 | 14 | 15 | 22 |
| verdicts, and dealing into piles | 85 (2) | 89 (2) | 89 (1) | 70 | 82 |
| resends in open seconds | 47 (1) | 34 (1) | 59 (1) | 35 | 40 |
| sealing, about 2.3 times a second and replica | 58 (1) | 51 (1) | 56 (1) | 53 | 53 |
| outage rule: rhythms | 28 (1) | 16 | 25 | 17 | 16 |
| outage rule: examining a second, only under a wall clock | 33 (1) | 24 | 0 | 0 | 0 |
| counts | 28 (2) | 29 (2) | 19 (1) | 51 | 42 |
| keyed window, with expiry | 27 (3) | 30 (2) | 30 (4) | 38 | 41 |
| value index | 15 (3) | 13 (2) | 17 (5) | 18 | 24 |
| rows | 28 (1) | 27 (1) | 25 | 30 | **120** |
| results | 30 (1) | 28 (1) | 27 (1) | 38 | **133** |
| snapshots and checkpoints | 18 | 16 (1) | **42** (1) | 12 | 26 |
| writing blocks, scrubbing, saving counts of refusals, workers' turns | 78 (31) | 60 (21) | 73 (37) | 63 | 106 (41) |
| log | 36 (26) | 33 (23) | 16 (10) | 23 | 57 (41) |
| Raft | 21 (1) | 25 (1) | 14 | 14 | 30 |
| sockets, calls and waking threads | 181 (90) | 171 (84) | 103 (47) | 146 | 260 (121) |
| control, and the rest | 26 | 25 | 22 | 32 | 45 |
| collector | 45 (3) | 41 (2) | 40 (2) | 50 | **184** |
| compilers | 96 (3) | 80 (3) | 36 (1) | 58 | 170 |
| **total** | **1,043** (204) | **899** (152) | **890** (170) | **819** | **1,579** (248) |
| bytes written, and read by calls, at a node | 10.5, **70** | 10.9, 6.4 | **14.5**, **113** | | 11.2, 7.5 |

**Why the gains had not added up.** The stages that had been timed alone are a third of the total. The largest one on readings was in no small benchmark: 5% of `wild`'s rows come after their close. And the expected culprit is innocent: the keyed window goes by tiles and not by random ids, and takes 3%.

The heap after a collection, at a node with subscribers, was 170 bytes a plug at 4 million and 128 at 10 million. The Raft log and its spare pages are 44 and 22 of those, since they have a fixed bound. After the changes it was 169 at 4 million, in one sample. At 10 million, keys and rhythms take 35, rows and regroupings 26, and open seconds 19.

## The changes

*Replay* is one thread that applies six partitions' recorded entries of 4 million plugs, with stragglers and resends, in ns a reading at one replica. Old and new ran side by side, on the same busy machine, and gave the same verdicts, blocks, debts and snapshots.

| what was wrong | change | its own gain |
| --- | --- | --- |
| The late rows of one parcel lie all over their block, so each such batch read half of it again: 4.5 KB a row. | A block that is being searched stays on the heap until two closes pass without a search, within the caches' share. Only leaders search. | In nodes at 4 million, 93 to 38 ns with the next change, and 70 to 6 bytes read. By arithmetic it takes 13 bytes a plug. |
| A resent row waited for four cache misses in turn, after five more for its key's newest time. A pile was scanned from its top. | The slide's bit is asked first. Rows are sought 32 at a time, a step for all of them. A scan starts at the height of the last find. | Replay: 13 to 9.5 for the first and the last, and then to 7.6. |
| Scrubbing meant to read 128 KiB a visit, but a value was read whole. That is twice the stream's volume, and under a long window comes from the disk. | It reads part of a value. | It had been 16 ns at 10 million, and 2% on [machines of 8 GB](where-the-time-goes.md). |
| At 10 million a snapshot of about 50 MB followed every 32 MB of log. | A large state gets twice the log. | Half the snapshots, by arithmetic. It costs about 10 bytes a plug, and a restart replays 4 s more. |
| Rhythms remembered one step, and keys that skip take hundreds. | A small table of steps | Replay, in a fleet's first minute: 19 to 7.6. In nodes, 28 to 16. |
| Examining a second made several calls for each key that left long ago. A lagging node does it several times a second, and spent 138 ns there. | Bitmaps say which keys have open readings. | Replay of a young fleet: 9.7 to 7.6. In nodes, 33 to 24. |
| Sealing chained and gathered rows that have one place each. | They are put in their keys' cells, and compressed. This replaces the case of full tiles in order. | Replay: 22 to 18.5. **On `moving`, 7.4 to 8.6.** |
| Dealing waited for each pile's top. In a batch of 300 rows, most runs are one or two rows. | Tops are fetched first, and short runs are dealt row by row. | Replay: 11.2 to 9.2; in batches of 300, 22 to 16. **Nodes' verdicts showed no gain.** |
| When a partition's highest id was freed, every replica built its whole index again, at the same entry. Each rise of the floor looked at every key. | The index stays. A bitmap finds the keys to free. Keys are placed in steps whose misses overlap. | For 1.67 million keys, alone: that stall 345 to 6 ms, a rise 6 to 0.5, a restore 380 to 110, a doubling 108 to 53. |
| Each batch made arrays of two dimensions, which is a call into the JVM. | Two plain arrays. It came after the runs below. | Replay, in batches of 300: 2.9 to 1.5. |
| A table's changes waited for several misses in each page. | Pages are fetched 16 at a time. | In nodes, rows and results went from 58 to 54, which is within the noise. |

## What failed

| trial, in replay | ns |
| --- | --- |
| Fetching a resent row's whole tile | 7.1 to 5.8, or no gain. Replaced by the search in steps. |
| Fetching a pile before it is sealed | 18.9 to 18.0, within the noise |
| For small batches: fetching each row's place; each pile's top; clearing each new chunk | 14 to 22; 15; 17 |

**Wrong guess: that sealing was bound by its instructions.** Cells were expected to halve it. They took a sixth off in replay and a ninth in nodes, since the time goes on reading piles and blocks that have left the cache.

## All together

`f0e9383d` against the same with these changes alone, both trained, on a quiet 32-core machine. The two clusters ran side by side, each on its own half, and shared the disk. That is two pairs where the method asks for three in turn.

```sh
SURETY_JAVA_OPTS=-Xmx4g surety bench steady --plugs 7000000 --window 60 --fill 0 --settle 50 --seconds 20 \
  --node-cores 2 --check-homes 50 --seed 88231
```

| | before | after |
| --- | --- | --- |
| servers, ns a reading | 748, 731 | 654, 615 |
| cores | 3.33, 3.24 | 2.90, 2.72 |
| result delay: median; worst, ms | 140, 150; 282, 274 | 141, 126; 237, 212 |
| the nodes' peak memory, GB | 6.5, 6.5 | **7.1, 7.3** |
| the sender, ns | 389, 354 | **434, 436** |

No on-time reading was refused, and the new build had no wrong answer. The old one's were not checked. Both senders were the same program, so their difference is not explained. The halves of the machine may be unequal, and were not swapped.

One pair had 10 million plugs, which is 6.35 million readings a second. The old build saved about 7 million a second once warm, and was still 7 s behind when it was stopped at 168 s. The new one saved about 8 million, and went live after 90 s. It then saved 5.4 to 7.6 million in each ten seconds until it was stopped, before its timing ended. By the benchmark's lines of progress, results were about 10 s late all that while. That looks like a hold, and was not traced. So it has a fifth to spare at best, which is too little for a fault. **Faults at 10 million, and 20 million on six nodes, were not run.**

## Dense seconds in the simulation

No seed had readings enough for a dense second. About one in seven now has a `Crowd`: one home of 990 or 5,000 plugs, of which 660 report in a second, in a new order, with stragglers, resends and conflicts. A lower threshold for tests would have been cheaper, but would not have run the code as it ships. With a crowd in every cluster that may have one, 110 seeds made 1,414 dense seconds, and all passed.

**No seed has both a crowd and `outage`.** A trial of 30 seeds did, and seed 2022 failed `ThinSecondsAreHeld`: a second with 748 readings of a usual 1,080 was not held, and a meter's backlog was `late`. The check was right. Dense seconds had no part in it, and the power loss, our first suspect, is not needed. Two things met:

- **A partition that had lent its allowance took itself for full.** The crowd's partition had borrowed up to 1,067 of `max_rate`, and used 735. The other nine had lost nearly all their readings, which each would hold for by itself, but only with room. It looked for that in its own allowance, though it could have borrowed 332 back. Now [any partition's room counts](tests-changed-for-scale-and-upgrades.md#the-loss), as it did for the whole stream. `keys: silent` had the same mistake in choosing the homes that may owe a held second. `OwedSecondsTest` has both, and each lost readings before.
- **The whole stream's rule was blind**, as it is documented to be. A quarter of the keys kept a rhythm, none was proven after 10 s, and a second with one reading, from before the fleet came on, was the least count. That stays: such a fleet is held only for a fall that one partition can tell by itself.

To see it at `687b4d97`, have `Setup` give meters and a crowd to every cluster that may have meters, keeping its draws and its `outage`. With the fix, seeds 2001 to 2060 of that kind pass. `HoldRule.mayLack` still sees a sudden fall only with room of its own. That could matter where no key owes and the count was once lower, and [it did](../decisions/three-refusals.md). Regular seeds now have the pairing.

`WildCostsTest` bounds the bytes that a node writes and reads for a reading. They are 9.1 and 11.1 at its 100,000 plugs.

## What stands in the way

- **No stage has over a tenth any more**, but for sockets and waking. Five million a CPU-second is 200 ns, and decoding, verdicts, resends and sealing alone take about 190 on a busy machine. They wait for memory: a row is written to a pile, read, sealed, and then read and sealed again for an estimate, for its stragglers and for a snapshot.
- **Three replicas do all of that.** One that only logs would save about a sixth. One that [only stores](../decisions/storing-replicas.md) saves a third of the keyed window, the index and the rows, which is 3%. Neither was tried here.
- Counting an open second from its piles, with no seal, should save 15 ns. One buffer from socket to apply would save about 14, and storing milliseconds apart under 3.
- **Seven bytes written** is under the log's 4 and the block's 3.3 together. It needs blocks with no milliseconds, which resends need, or a log that is the block.
- **Text keys** cost most in the collector and in comparing rows' keys, and not in the key table. Keeping that table's texts as bytes would give each task's rows their own copies, which the heap's budget does not charge. So the rows must change with it. Not built.
- `MAX_KEYS` does not bind: 10 million plugs are 1.7 million keys for each of six partitions.
- Not profiled: the true hour, a 300 s window, and any JVM over five minutes old.
