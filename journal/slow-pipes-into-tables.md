# A table's rows from a slow pipe were all late (B67)

**Found by** an independent test of senders.

**How it showed.** An export that took 25 s to begin had every row refused.

**Cause.** The time was taken before the first byte.

**Fix.** A pipe's row gets a new time once the last is older than half the lateness.

**Not chosen.** Reading the pipe to its end first: it may have none. Taking the time at the first row: a later pause would fail in the same way.

**Cost.** A long pipe takes effect in steps.

**Test.** `TableStampTest.onlyAPipesRowsGetANewTimeAndOnlyBeforeTheyWouldBeLate`.
