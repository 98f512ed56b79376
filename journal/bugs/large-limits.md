# A large `LIMIT` became several times slower

**Found by** an independent test of [the fix for large results](views-ask-first.md), which caused it. With `LIMIT 100000`, results took 11 to 26 s where the release took 4 to 6.

**Cause.** Views began to pass their changes through the stages 2,048 at a time, and `TopStep` compared its whole kept set at each call.

**Fix.** It keeps the skipped, kept and remaining rows in three sorted sets, and moves only rows at their edges.

**Test.** `TopStepTest.aChangeCostsNoPassOverTheRowsThatAreKept` timed out before. Its other test holds random changes against a sorted list, and passes on both versions.
