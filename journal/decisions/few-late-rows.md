# A batch with a few late rows

The leader copies a sender's packed columns into the log. But it took late rows out first, and so selected, encoded and decoded every column again for a single one.
That showed in [a node's profile](tiles.md) on `messy`.

| option | |
| --- | --- |
| Encode again only the columns that go to the log | Not built. Those are the costly ones. |
| A list of rows to skip, in the logged batch | Not built. It needs a new format. |
| **Leave them in, if they are at most one row in 32** | Kept. Replicas already pass over rows whose second has closed, and the leader then judges those against its blocks. |

A batch with more late rows is still split, so a sender that has fallen behind loads only the leader. The 32 is reckoned, not tuned.

One partition, from `Partition.ingest` to the verdicts, which were checked. Batches of 4,096 rows, in ns of thread CPU time a row, three alternating runs on a busy machine:

| | before | after |
| --- | --- | --- |
| one late row in each | 54, 48, 57 | 31, 30, 35 |
| none | 25, 36, 30 | 34, 34, 36 |

With none, the only change is that times are counted where their least was found. The difference there is taken for noise, since the same code was quicker with a late row.
