# A small replica that catches up can pass its budget (J53, open)

**Known from** [any-second-spills.md](any-second-spills.md). An entry holds the room of the nodes that the leader heard from, and every replica must apply it alike. So a node that comes back with less heap takes all that was saved meanwhile.

No fix was tried, for want of time. A replica could stop applying while its budget is full, as it already refuses a snapshot that does not fit. It would then need a snapshot to get past entries whose readings have since closed, and must still be able to replay its own log when all nodes restart.

`TightChangesTest.aReplicaThatComesBackWithLessHeapStaysWithinItsBudget` is marked to fail.
