# J13: salvage left holes that another copy could fill

**Known from** [salvage.md](../decisions/salvage.md), which feared copies of a history that was given up.

**Fix.** A history is given up only by a removal or at a start of the control group, and each directory's `map` file lists both. Blocks are taken from a copy that agrees on those. It must also agree on every block that both have, since replicas of 0.3.0 could number their keys differently.

Comparing the logs was the first idea, but compaction leaves no common entry in just the case that matters. Equal terms prove nothing, since a restore uses them again.

**What is left.** A copy from another run of the control group, or with no `map`, is not used, and the hole stays inside the `gap`. The `map` is not forced before it is acted on, so a copy from the moment of such a start can name the earlier one. Only the comparison of blocks guards against that. Spills are not filled.

**Cost.** For a partition with a hole, each other copy's blocks are copied once and compared.

**Tests.** `SalvageTest.aDamagedBlockIsTakenFromAnotherCopy` and `butNotFromACopyThatMayBeOfAnotherHistory`.
