# Where a table's rows live

## The problem

A table needs text and null values, and must keep each key's newest row for good. Blocks hold only longs, and are deleted at the floor. They were also being
rewritten for speed while tables were built.

## Options

None but the last was built, so the figures are sums and not measurements.

| option | why not |
| --- | --- |
| Never raise a table's floor | Splits, repair and backup would work unchanged. But the disk and every restart of a join grow with all changes ever made. |
| Text and nulls in blocks, and an operator that writes a base to its own feed every 300 slides | This was the plan. It puts a second kind of column into every fast path of ingest. A base is never empty, so a manual clock's jump of one year would write 105,000 copies of the table. A million rows would be sorted and sent again every five minutes, on the results' path. And the only copy of acknowledged rows would be in a feed that no Raft group vouches for. |
| A dictionary in each partition that turns values into longs | Blocks stay as they are, but the base is still missing, and the dictionary needs its own reuse of ids. |
| **The rows in the partition's replicated state** | Chosen. |

## The design

`TableHistory` holds the saved rows as encoded batches: by slide past the floor, and merged to each key's newest before it. It is part of the snapshot, so lost disks,
moves, backup and restore needed no code. Rows are in 256 buckets, and an entry merges at most one, so no step handles a whole table.

Blocks still decide verdicts. They get a 64-bit digest in place of each text or null. A collision could only make a `conflict` read `duplicate`; the rows themselves are exact.

A split's child and a join ask the same question: "these keys as of slide s, and the changes since". Large answers are paged by bucket and not by row, since
replicas merge at the same entries but are asked at different ones, and a count of rows would not mean the same at two of them.

## What it costs

The table is on the heap at each replica, and in each snapshot. A table that outgrows the heap would need its base in files. Deletions are rows too until the floor passes them,
so a full partition first refused the only thing that could empty it. It now takes a bounded number beyond its room, and merges at once while it is crowded.
The first version of that read a text key that the log had left out, and halted every replica: its test had a numeric key.

## Smaller choices

- Taking -2^63 for null would have left the batch format as it is. It was dropped because a table's values are often another table's keys, which use all 64 bits.
- A null text is the empty one, which no key may be and which CSV cannot tell from null.
- A JSON field that is left out is null, as many writers omit nulls. Since all nulls delete, one misspelt name would then empty a table. So it is null only if the row has no unknown field.
