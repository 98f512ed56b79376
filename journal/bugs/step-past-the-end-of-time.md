# A huge step repeated a result

**Found by** an independent test of the Java client's fixes.

**How it showed.** With `step(Long.MAX_VALUE)` and several connections, 34 subscriptions of 200 gave their one result twice or more. 657357e does so too.

**Cause.** The next wanted `window_end` overflowed to a time long past, so every connection's line was new.

**Fix.** `ResultQuery.after` stops at the end of time, for the sequence and for each connection. The subscription then ends.

**Test.** `ResultSequenceTest.aStepPastTheEndOfTimeEndsItAfterOneResult` failed without it.
