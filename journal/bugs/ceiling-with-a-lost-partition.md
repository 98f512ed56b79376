# `keys: silent` broke a short ceiling while a partition was down (B79)

**Found by** an independent test of contracts: all 25 results missed a ceiling 500 ms past the lateness.

**Cause.** The root gave partitions at least 300 ms to count their rows, whatever was left of the ceiling.

**Fix.** It waits until rows may be withheld. Only a result that is already past that gets the 300 ms. So a partition that is merely slow may now be withheld, as under `keys: all`.

**Test.** `LostPartitionCeilingTest`.
