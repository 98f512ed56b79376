# Derived streams, and when to shuffle

> **Overturned in part.** Sums by other keys now [shuffle their partial aggregates](shuffling-partial-aggregates.md), and are not merged.

## The problem

A task read one stream, at that stream's partitions. Groups without the first key column were merged on each control node, and for a quantile every partition sent its whole window there.
Joins and tasks that read tasks had nowhere to put their rows. All three need readings that an operator makes, divided by a new key.

## Who numbers the keys

Blocks hold dense key ids, and so do checkpoints and the value index. Replicas copy blocks from each other, so they must agree on the ids.

| option | verdict |
| --- | --- |
| No Raft, and a dictionary in every base, as the design review proposed | Not built. It needs a second block format, and second versions of splits, moves, backup and the key table's floor. Each of three replicas would pull from every source. |
| No Raft: portable batches in the feed, and local ids at each replica | Not built. Every reading is stored in both forms, or a restart rebuilds a day of blocks. |
| An ordinary partition, whose leader pulls and logs | Chosen. A split's child already takes closed slides through its log, so a derived partition is a child that never inherits. `Deriver` is about 120 lines, and the partition's state machine gained one condition. |

The price is a commit on the result's path, and an election if that leader fails. Operators with state, such as a table join, stay upstream at all computing replicas, so a new leader has nothing to load.

The restart harness was the other answer to the risk of key ids. No ids cross an edge, and it has found no difference so far.

A vertex was first allowed an edge from itself, to keep a table as periodic bases. That was dropped: a manual clock's jump of years would write a base for every five minutes of it.

To test it, the whole-cluster simulation was changed for one run to send every exact keyed task with no fallback through a derived stream. Seeds 1 to 120 passed, with 270 splits, 48 empty disks and 48 old ones in all. Not every seed has such a task.
On three real nodes with 5,000 plugs, a shuffled median for each plug equalled the unshuffled one in all 38 results, through a pause, a kill and a lost disk. Its worst delay was 226 ms, against 196.

## Merge or shuffle

Both were built for every group that spans partitions: merging is `3ae15735`, and shuffling `aaffdee9`. Each has the script, `trial.py`; for 20 groups, its generator was also given `--homes 20`.
Three nodes and the generator shared 8 cores, with 400,000 readings a second and a 20 s window. Three alternating runs; the last 20 s of 48 count, so the JVMs were young.
The groups' counts were checked against the readings saved, but not their values. `RandomQueriesTest` holds both plans against DuckDB.

| | merged: cores | worst delay, ms | shuffled: cores | worst delay, ms |
| --- | --- | --- | --- | --- |
| `MEDIAN`, 20 groups | 7.4, 7.1, 7.2 | 11,412, 4,992, 5,985 | 2.0, 2.0, 2.0 | 211, 218, 211 |
| `MEDIAN`, 60,000 groups | 7.5, 7.3, 7.3 | 29,831, 22,660, 22,860 | 2.1, 2.2, 2.2 | 229, 260, 227 |
| `SUM`, 20 groups | 1.2, 1.0, 1.0 | 59, 42, 43 | 1.6, 1.6, 1.7 | 169, 163, 181 |
| `SUM`, 60,000 groups | 3.2, 2.7, 2.9 | 457, 383, 419 | 1.8, 1.7, 1.8 | 190, 178, 212 |

Merged medians fell behind, took 7.5 to 9.6 GB against 2.0 to 2.4, and in one run their rows could not be read. So quantiles and distinct counts are always shuffled.

For sums it depends on the number of groups, which the planner does not know. They stay merged. With few groups a shuffle puts a whole group's readings on one partition, which cannot be split,
so a query that works at any load today would stop scaling. With many groups merging is the slower, and does not gain from more nodes. That is still open.
The cure for both is to shuffle the partitions' partial aggregates, and not the readings. It was [built later](shuffling-partial-aggregates.md).

## A replay that never ended in a result

`{"close": T}` sealed only as far as the tasks on that very stream needed. Once a task's readings came through a derived stream, its last window stayed open after `--replay`, and `LoadingFilesTest` hung.
The first hang fell in a freeze of the whole machine, and was wrongly put down to that. `FirstResults` now follows the slide through the graph.
