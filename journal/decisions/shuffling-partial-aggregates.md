# Shuffling partial aggregates

## The problem

Sums whose groups lack the first key column were merged on every control node, which more nodes cannot help. Shuffling their readings instead puts a busy group's whole load on one partition.
After a table join they were always shuffled so. [Derived streams](derived-streams.md#merge-or-shuffle) measured both.

## Options

| option | verdict |
| --- | --- |
| Make each partition's partial rows an inner task, and shuffle its results | Not built. It adds two commits, and every partition keeps a window of every group. |
| Fold a whole slide for each group | Not built. It sends fewer rows where groups are some thousands, but needs a table that grows with them. |
| **Fold each batch by itself** | Chosen. `Combine` has no state, and a busy group still shrinks some hundred times. |

The plan over the derived stream is today's, with sums of sums and of counts. Three things had to stay exactly as they were:

- **Overflow.** A value large enough to overflow a batch's sum gets its own row, so only the window's 128-bit sum can overflow. A mean is made from that sum's parts.
- **Failures.** A row cannot hold one, so it carries a divisor of 1, -1 or 0, and the plan divides -2^63 by that. Passing the failed reading on whole would have made every text that it reads a key.
- **`slide_readings`.** I forgot it, and it counted partial rows until a simulation compared it with an unshuffled task's. Rows now say how many readings they stand for, and those that `WHERE` drops share one row.

## Measured

`02547a75` against `487d610d`, alternately: `trials/all.sh` in `da78c83d`. `SUM` and `COUNT` at 400,000 readings a second on three two-core nodes, under a minute old, with a window of 2 s.
Four trials shared a 32-core machine. **Its host was crowded in the first two runs of each**, and the third is the one to read. One whole result a run was checked against the trace, and all were right.

| | before: cores | worst delay, ms | after: cores | worst delay, ms |
| --- | --- | --- | --- | --- |
| 60,000 groups, merged before | 2.8, 2.4, 1.9 | 972, 1,096, 391 | 1.8, 1.7, 1.2 | 560, 676, 206 |
| 2,000 feeders from a table, one with half the load; readings shuffled before | 2.2, 1.9, 1.5 | 798, 709, 316 | 1.5, 1.4, 0.9 | 480, 419, 100 |
| 20 groups, merged before | 1.0, 0.9, 0.6 | 314, 346, 34 | 1.1, 1.1, 0.6 | 457, 313, 49 |

**Few groups lose about 15 ms**, for the extra commit, and the derived stream's partitions count against a node's limit. The planner cannot know how many groups there are, so it takes the plan that scales.
The second row includes [cheaper parcels](a-cold-grid.md).

## What is still merged

Aggregates of aggregates that lack the first key column, computed keys, and groups in a query that also has globals or counts the first key column's distinct values.
A quantile still sends all of its group's readings to one partition.
