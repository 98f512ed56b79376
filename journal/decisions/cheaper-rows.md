# Fewer rows, and a base in slices

> **Overturned in part.** Rows are now [kept by column](rows-by-column.md), in place of these hash tables and ranks.

The method is that of [value-index.md](value-index.md). The changes are `b82091c8` and `3deba56b`, and no item's bytes differ.

## The problem

With the index in place, rows were over half of the time on `flip` and `lockstep`, and most of it in the other examples. Two costs also grew with the fleet.
Each task kept 40 bytes for each plug's last row, which is 800 MB a node for 10 million plugs. And every 300th slide sorted and encoded all of a partition's rows in one step.

## The changes

| change | what it is for |
| --- | --- |
| `LastRows` keeps only a group's aggregates, and a truth as one bit. The key table supplies the key, since an id is not reused before its row is withdrawn. | 3 bits a plug in the outliers |
| `KeyOrder` remembers the order of a table's keys, and sorts only newcomers, in slices. `ItemWriter` gathers a base in slices. A restart no longer encodes rows only to drop them. | Long steps, and sorting |
| `EarlyFilter` tries a `HAVING` on the aggregates before a row is made. | `silent_plugs` |
| `TopStep` keeps a 64th of its rows in order, and the rest in a hash set. | `top_homes` |
| A quantile of rows uses the counted trees. Its AVL tree had 13% of the operators' samples in nodes that ran four examples. | `typical_plug`'s merge; not timed alone |
| `RowMap` looks through its neighbours' hashes, and not their keys. A `WHERE` no longer copies its measure. | Not timed alone |

Together, on 10,000 plugs of `moving` with the true hour, in turn. The third new run was later than the rest.

| ns a reading | before | after |
| --- | --- | --- |
| `silent_plugs`, which has no rows on this trace | 356, 421, 423 | 61, 82, 70 |
| `top_homes` | 97, 104, 114 | 66, 98, 65 |
| `flip` at 66,667 plugs, with the index on both sides; single runs, far apart | 69 | 33 |

## What is left

- A changed row still passes through the stages as several objects. I reckoned that flat arrays would save only a quarter, since they too must be allocated and filled, and did not build that.
- A slide's changes, unlike a base, are encoded in one step. So is a checkpoint, and the last packing of a base.
- Where keys come and go with every slide, as `typical_plug`'s counts of values do, remembering their order gains nothing.
