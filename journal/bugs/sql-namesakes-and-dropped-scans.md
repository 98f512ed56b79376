# The SQL port hid tasks that differ in case, and kept a dropped scan's line

**Found by** independent tests of everyday use and of the port. The second was found by reading.

**Tasks `a` and `A` were listed, and neither existed.** DuckDB ignores case, so neither got a view. Now each has one under a name of its own, which a query's exact spelling is changed to. To join the two, one needs an alias. `NamesakesTest` shows it.

**A dropped scan.** When a node is short of heap, it stops charging for the lines of its slowest readers, who must let them go. The port went on holding one for as long as its write was blocked. It now closes that connection, and the query fails with `57P03`.
`DroppedScanTest` shows that for the link. It was not tried on a node that was short of heap.
