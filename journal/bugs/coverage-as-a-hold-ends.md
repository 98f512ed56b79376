# As a hold ended, `coverage` forgot the silent homes

**Found by** an independent check of a recorded history, with no fault. A result had 7,398 of 45,000 rows, and claimed 0.49 against a `min_coverage` of 0.3.

**Cause.** A partition reports the rows that it shows, which in a hold lack its silent homes'. If it was then the last to make a closed second's rows, it was withheld at that count. One of the count's two readers had already been corrected for this, from the last header.

**Fix.** That correction is gone. `RowCounts` itself takes each early result's tally, and goes by it until the partition reports a later result. A partition that has yet to take over goes by its parent's: the first version forgot that, and `SilentHomesTest` failed.

Taking the larger of the report and the last header everywhere would have been shorter. But a partition that is always withheld would then keep its highest count for ever.

**Test.** `CoverageOfRowsTest.aPartitionThatIsSlowAsAHoldEndsStillCountsItsSilentHomes`. Two of its three cases failed before. `audit.graphs` can miss this: it allows 0.3 for homes that lie unevenly over the hashes, which the same reader found weaker than the manual. The simulated test allows nothing.
