# Partial sums that wrapped

**Found** by an independent test of SQL and the dataflow. The mean of 200,000 values of 50, as `DECIMAL(14,12)`, was -42.23 and labelled exact.

**Cause.** `Combine` gave large values a row each, where large meant over 2^63 / 131,072, the rows of a sender's batch. But its batches are tiles of a block, which have no such bound.

**Fix.** In a larger batch, a group goes on in a new row wherever one of its sums would overflow. It costs one more pass over such batches.

Dividing the limit by the batch's size was shorter, but would have sent all 200,000 readings singly. It would also have changed output that was right, which replicas must make alike on both sides of an upgrade.

A wrong guess: `Math.addExact` in the fold, as a second guard. `PartialAggregatesTest` showed that the readings which `WHERE` leaves out share a row whatever their size. Its sums wrap, and are never read.

**Not mended.** A sum that 0.3.0 wrapped is in a derived stream's log, where it looks like any other. It counts until it leaves the window, or the task is deleted and applied again. [A label was weighed](wrong-rows-in-a-window.md#wrapped-sums).

**Test.** `EdgeGraphsTest.aMeanOfMoreReadingsThanABatchHolds`.
