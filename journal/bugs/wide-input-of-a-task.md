# Reading a wide task ran every node out of heap (B47)

**Found by** an independent test of query graphs: `COUNT(*)` over 300,000 rows of 41 columns, on heaps of 256 MB.

**Cause.** `TaskInlet` gave its view no limit, copied all rows into one batch, halved that by further copies, and was charged only after the step.

**Fix.** Each inlet has a grant, which the host adds to the operator's and the other inlets'. The view asks it before growing, and the parcel is made a slice at a time, each asked for first. `KeyJoin` had the same mistake with its right side, and now asks too.

**What was not done.** Smaller slices would need less heap, but the cuts decide the order of a vertex's rows, and a derived partition that has logged half a slide skips by count. Other cuts could double or lose rows across an upgrade, so they are as before. The view still holds columns that the reader does not use. A large slide was still fetched whole, uncharged, [until later](large-seconds-between-steps.md).

**Tests.** `GreedyTaskTest`, with `WIDE_INPUT`. The simulation sees only charged heap, so it shows the stop and its name, but not the overshoot; real processes showed that. Directories that the built 0.3.0 left dying started at 256 MB with the task waiting for heap, and at 2 GB it counted 300,000.

## It then waited on heaps that 0.3.0 had got by on

To find its cuts, the parcel made and encoded up to 131,072 rows, only to learn that they were too large, and then each half. The inlet asks 40 bytes a cell for that, which is 126 MB for the rows above.

But columns are packed in pages of 128 rows, and texts are listed in order of appearance. So the first whole pages take no more bytes than the slice does, and if they are too large, so is it. `Parcel` now tries 1,024 rows, then four times as many, and so on. The cuts are the same, and no slice is made that is over eight times what fits.

**Test.** `ParcelTest` compares the cuts with plain halving, and bounds the slices.
