# Any open second may spill

**Problem.** Only [held seconds](../bugs/backlog-past-the-heap.md) could leave the heap. A [small replica](../bugs/small-newcomer.md) therefore throttled a stream with a long lateness until its readings were late,
and a [replay](../bugs/sparse-open-seconds.md) that kept seconds open stopped on 429. Each had been patched where it showed, in placement and in the loader.

| option | why not |
| --- | --- |
| Refuse a move that does not fit | A rebuilt partition would stay on two copies for good. It is kept for a drain whose keys do not fit, since those cannot spill and an operator is there to be told. |
| Each replica spills by its own heap | Applying an entry would have to read files, and a damaged one would halt it. |
| Always pack | The main job would pay. |
| **The log says when, by the smallest replica** | Chosen. |

`Spiller` packs any second once half of the room is taken, and spills the oldest ones too at three quarters. Under a quarter, an entry costs it four comparisons. Entries of older formats keep their rule, since spills are numbered.

## What spilling more seconds brought out

| fault | how it showed | fix |
| --- | --- | --- |
| A packed second had a bit for each of the partition's keys. For 100 readings among 50,000 keys, packing made it larger. | Working out the sizes | A sorted list of ids where that is smaller |
| A thin spilled second took about 50 bytes more than its charge. | `SparseSecondsTest`: 7.3 MB for a charge of 6.5 | Its lists and empty arrays were trimmed. The price stays, for old logs. |
| A recall took an entry for each second. | On paper, 86,400 commits in a row for a day | Seconds that are sure to close come back together. |
| All partitions then recalled flat out, through logs that are on the heap. | `FullHeapTest`, once other changes shifted its timing: 18 MB of logs in a budget of 25, and 3 of 4 shifted starts failed | `RecallPace`. Six of six shifted starts pass. |
| A node too small for a partition's snapshot is still empty, so it never warned, and the partition never spilled. | Reading `Arrival` | It asks for spills. That sets `spillRoom` and not the room, so a move that can never fit does not throttle the stream. |

A first version made room both before and after each entry. Before is enough, with an entry from the leader when an idle partition's room shrinks.

## Restarts with days of open seconds

I expected spilling to shorten these. It does not, as such seconds are too thin to spill. The time went to summing over every open second at each close. `OpenTotals` now visits only those that changed.
A first trial with few closes in the log showed next to nothing: 11.7 s before and 9.0 s after.

## Measured

Three real nodes on three cores of a very busy machine, one run each, so only the large differences mean anything.

| | 72fe113e | now |
| --- | --- | --- |
| 192 MB heaps; 400 seconds of 20,000 readings kept open under a manual clock | stopped on 429 after 1,180,000 | all 8,000,000 with no 429, through a kill and a lost disk. Every count and sum was right. |
| 259,200 open seconds of one reading: 1,500 moves of the clock | 191 s | 75 s |
| a restart of all nodes after that | 128 s | 7.7 s |

The first row is spilling alone, and the other two are the totals alone, with `Footprint` visiting less often.

`IngestBenchmark` on 400,000 plugs, alternately before and after, judged a reading in 18.8, 16.5 and 17.1 ns against 17.8, 16.6 and 17.0, and closed one in 30.9, 29.8 and 29.7 against 30.3, 30.5 and 30.8.

The seeds never fill a heap, so 100 were run with every reading made to spill. Seed 75 saved a reading past its lateness in a second that was not short, probably one that only waited for its spills.
Once the leader logged its closes, that seed and 39 others passed.

**What stays.** A small replica that catches up from the log, and not from a snapshot, replays entries that were written for a larger room. It can pass its budget until its warning has had them spill.

**Cost.** Spilled readings pass through the log twice, and a jump of the clock closes them over several entries. With no heap free, that can be as slow as 128 kB a second for each partition.
One second may still take only a quarter of the room. The room counts what is held, so it can shrink after a spill on a node that is nearly full. An entry is four bytes longer.

**Tests.** `SpillingTest`, `SparseSecondsTest.soAreSecondsThatHaveSpilled`, and in `SmallHeapTest` from `norDoesADrainOntoIt` on.
