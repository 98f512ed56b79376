# A broadcast join ran every node out of heap (B48)

**Found by** an independent test of limits: a table of 20 MB, ten partitions, heaps of 200 MB.

**Cause.** Each part gathered the whole table, with all columns, and nothing was charged until it was whole. A page that timed out began again from the first, and a dropped operator went on fetching.

**Fix.** `TableSupply` charges each page, asks before it makes the parcel, goes on from the last page, and stops when its inlet closes. Pages have 256 KiB and not 4 MiB, since one is uncharged on its way. A text that the join does not read becomes one character at once: an empty one would be a null, and might delete the key.

**Cost.** More round trips to load a table.

**Tests.** `GreedyTaskTest`: `aJoinHoldsNoTextsThatItDoesNotRead`, and `BROADCAST_TABLE`.
