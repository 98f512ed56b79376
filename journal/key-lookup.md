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

## What is left

The path costs 59 ns ordered and 89 shuffled, with closing, against the budget of 25. It has not been measured on a quiet
machine. Of a profile of ordered traffic, lookup was about a third and sorting a fifth. Huge pages changed nothing.
