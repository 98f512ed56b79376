# A table's rows from a slow pipe were all late (B67)

**Found by** an independent test of senders.

**How it showed.** An export that took 25 s to begin had every row refused.

**Cause.** The time was taken before the first byte.

**Fix.** A pipe's row gets a new time once the last is older than half the lateness.

**Not chosen.** Reading the pipe to its end first: it may have none. Taking the time at the first row: a later pause would fail in the same way.

**Cost.** A long pipe takes effect in steps.

**Test.** `TableStampTest.onlyAPipesRowsGetANewTimeAndOnlyBeforeTheyWouldBeLate`.

**Left.** An independent test noted, by reading, that within one step a key's second change is a `conflict`, and a row loses to another sender's change from earlier in that step. A new time after each pause would cure both, but an export that pauses would then no longer take effect at once. That was not tried. `TableStampTest.aPipesRowIsDatedAfterAnotherSendersEarlierChange` is expected to fail.
