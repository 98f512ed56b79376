# A home that had been written off lost its next backlog

**Found by** following a lead from an independent test of long holds. After a hold under `keys: silent` had run out, later seconds seemed to be held for a backlog that they had just refused.

**How it showed.** A hundred homes left and were written off. They came on again during another hold, and were then cut off for 30 s. Of their 3,000 readings, 2,000 were `late`.

**Cause.** Rhythms learn only from closed seconds, so for the whole hold those keys still counted as gone. Open seconds are searched for a key's last reading, but only as far back as its tolerated gap. So five seconds into its silence, a home was no longer waited for. Once the earlier seconds closed, the rhythms caught up, and the keys owed what had been refused.

**Fix.** A key that had left, and has a reading in any open second, is treated like one with no known rhythm: its home is silent if it has sent nothing since.

**Not built.** Searching the whole hold for the last reading would make the key owe its seconds outright. But settling a home goes through every held second, so the cost would grow with the square of the hold's length.

**Test.** `EarlyCloseTest.oneThatComesOnAgainInAHoldAndIsThenCutOffKeepsItsBacklog` failed before the fix.
