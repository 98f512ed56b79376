# B18: a reader overstated its coverage

**Found by** an independent check of a recorded history.

**How it showed.** A task that read a task said 0.83, with 92 of its 220 rows.

**Cause.** A reader withholds whole partitions, but went only by their share of hashes and the coverage of its input.

**Fix.** Readers keep row counts in their headers. A withheld partition keeps the count from when it was last shown, since its present rows are made from part of the input. Without one, its present rows are scaled by the coverage of the input. Such results are decided one at a time, after a count.

A wrong guess: my first test held a reader that was added in the hold to the true share, 0.50, and it said 0.52. It cannot know rows that it never had, so that case is held to the share of keys.

**Test.** `CoverageOfRowsTest.aReaderCountsTheRowsOfThePartitionsThatItWithholds`.

`audit.graphs` holds the `coverage` of any result that should have a row for each home against its true share. It allows 0.3 more, since an unknown partition counts by its hashes, and those of its 48 homes are that uneven over eleven partitions. In one run, none of some 2,200 readings of partial results claimed more than it had.
