# B17, J73: homes with no known rows counted as nothing

**Found by** two independent tests, of holds and of a recorded history.

**How it showed.** A task that was added in a hold gave 40% of its rows at a coverage of 0.9999999999999999, against a `min_coverage` of 0.75.

**Cause.** Silent homes were counted by their rows in the last result of the partition. A new task has none, and nor has the child of a split. That would also explain [0.87 for a true 0.8](two-splits-in-a-hold.md), which was not reproduced.

**Fix.** Each partition also counts its keys, and those of the withheld homes that have no last known rows. The share of rows is scaled by that share of keys. The header stores the outcome, in a version 6, so old labels do not change.

It costs a pass over the key table for each result in a hold. A task whose `HAVING` hides the silent homes now has a lower coverage.

**Test.** `CoverageOfRowsTest`. Its case of a split passed before the fix too. The lower bound in `OutageLabels` took a new home for nothing, and now counts its keys.

## A child's first result

`SilentHomesTest.labelsAreTrueThroughKillsAndSplits` then gave 43/59 for a true 43/60, once other changes had shifted its timing. A split's child did not answer for its first result. It had reported five rows, which left out its one silent home, and the last header counted that home only under the parent. Such a child now takes its parent's count. This fits the 0.87 above at least as well.

This fix was [too low in two cases, and still too high in two](coverage-of-homes-with-no-rows.md).
