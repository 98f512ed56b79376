# Reading a wide task ran every node out of heap (B47)

**Found by** an independent test of query graphs: `COUNT(*)` over 300,000 rows of 41 columns, on heaps of 256 MB.

**Cause.** `TaskInlet` gave its view no limit, copied all rows into one batch, halved that by further copies, and was charged only after the step.

**Fix.** Each inlet has a grant, which the host adds to the operator's and the other inlets'. The view asks it before growing, and the parcel is made a slice at a time, each asked for first. `KeyJoin` had the same mistake with its right side, and now asks too.

**What was not done.** Smaller slices would need less heap, but the cuts decide the order of a vertex's rows, and a derived partition that has logged half a slide skips by count. Other cuts could double or lose rows across an upgrade, so they are as before. The view still holds columns that the reader does not use. A slide of over 16 MB is still fetched whole, uncharged, by `VertexSupply`.

**Tests.** `GreedyTaskTest`, with `WIDE_INPUT`. The simulation sees only charged heap, so it shows the stop and its name, but not the overshoot; real processes showed that. Directories that the built 0.3.0 left dying started at 256 MB with the task waiting for heap, and at 2 GB it counted 300,000.
