# More silent keys made a second less short

**Found by** seed 1384 of the simulation, at `b21e91e3`. A reading was `late` for a second that the brute force found short.

**Cause.** Where a fleet keeps no rhythm, only proven keys count, and the home that owes most is left out. But that home's size was taken over all owing keys, and then subtracted from the proven ones. Six proven keys in five homes owed the second. Five keys of one home seemed to owe it, so one was left. The brute force had the same flaw, but knew that some of those five had reported since.

**Fix.** The home that is left out is the one with most proven keys, in the rule and in the brute force. That can only hold more seconds, but all 66 figures of `HoldTrials 1` are the same with and without it. A second reader found the brute force only stricter for it, and [another hole](one-large-home.md) in both.

**Test.** `HoldRuleTest.aNewHomeThatStopsTooDoesNotHideSixOldOnes`. Without the fix, nothing is held once the new home is there.
