# Key lookup and the identity check

## The problem

Every replica must turn each reading's sparse key into a dense id, and prove its identity new. The budget for the whole
replica path was 25 ns a reading. A node's six tables take turns and total about 16 MB, so most loads miss the 1 MB L2.

## Method

`IngestBenchmark realistic`, 400,000 plugs: thread CPU time of decoding and judging, median of 50 slides, two alternated
runs each. The machine's load average was 10 to 21 on 32 cores sharing one L3, so differences under a third are noise.

| lookup | ordered, ns | shuffled, ns |
| --- | --- | --- |
| hash and probe, row by row | 98, 93 | 206, 189 |
| guess the next id or the one after, else hash (`605bccc`) | 39, 45 | 377, 234 |
| **in stages over 256 rows: hash all, load all slots, check all records** | 41, 35 | 63, 78 |
| the same, with the table up to three quarters full, not half | 57, 33 | 74, 75 |

Row by row, each miss waits for the one before. Stages let them overlap. We expected guessing to win on ordered traffic,
and it did not, probably because a plug that is silent in the first second gets an id out of order and misses for ever.

## Identity

A per-slide table of keys would cost memory for every key in every open slide. Instead each key's record holds its newest
time and sequence, beside the key and so already in the cache. A reading after that is new, however many share its second.
Only other readings search their slide: by scanning for the first 16, then through a hash index built on demand.
Resending the last 2% of every slide cost nothing measurable (63 ns against 65, shuffled).

Judging row by row cost 52 ns on ordered traffic. Saving each run of plainly new rows column by column brought it to 35.

## Reusing ids

The newest time also tells when a key is dead. Each new key examines four ids at a moving hand, and takes the first whose
newest slide is at or below the committed floor. There is no free list and no sweep, and a fleet with no churn pays nothing.

## Once, at the leader

All three replicas decoded and looked up the same keys, which were also three quarters of the log's bytes. Those bytes were
paid for again in the network, the disk, the garbage collector's copying and the snapshots, which come by log size. So the leader now
puts ids in their place (`NumberedBatch`, `6e8c927`).

I had feared that a new leader must resolve them again. It need not: the leader numbers from committed state, which every
later log contains. The one danger is an id that is reused between numbering and applying.

| guard | |
| --- | --- |
| The count of reuses must be unchanged. | Not built: under churn it always changes. |
| The leader tracks the floors of its entries in flight. | Not built: more state, and wrong across a change of leader. |
| **Number only keys with a reading within `remember`, and log that slide.** | The floor trails the clock by as much, so the check at apply almost never fails. If it does, the sender gets 503. |

A key that is new, or reports more rarely, travels in full and is looked up by each replica as before.

| `IngestBenchmark`, ns a reading | before, at each replica | leader | each replica | log, bytes before and after |
| --- | --- | --- | --- | --- |
| `moving`, ordered | 41 | 13 | 9 | 7.4, 1.9 |
| `realistic`, ordered | 36 | 31 | 9 | 6.9, 1.8 |
| `realistic`, shuffled | 65 | 52 | 20 | 13.5, 3.6 |

The first column is from an earlier day, without huge pages, so it overstates the gain. In profiles of nodes, judging went from 22 ns a
reading and replica to 12, numbering included, and snapshots from 5 to 1.3, likewise with huge pages only in the second.

## Guessing again

The first guess lost because each miss waited for the one before. Now a run is compared column by column, one key out of
place does not end it, and after more than one search in six rows the rest of the 256 go through the stages.

Runs were side by side, and the load varied, so this is the cost of numbering over that of judging in the same run:

| | `moving`, ordered | `realistic`, ordered | `moving`, shuffled |
| --- | --- | --- | --- |
| stages alone | 3.2 | 3.3 | 2.9 |
| **runs, then stages** | 1.3 | 3.3 | 2.7 |
| also following gaps of up to 16 ids | 1.5 | 3.1 | 2.9 |
| that, but giving up at one search in 32 rows | 1.4 | 3.6 | 3.1 |

So it gains only where plugs seldom skip a second, and costs nothing elsewhere.
