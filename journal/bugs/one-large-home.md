# One large home's outage was not held

**Found by** an independent test of the core, in 0.3.0 too. Beside 1,500 keys with no rhythm, 240 meters reported each second. A site with 60 of them was cut off for 12 s, and 480 of its 720 readings were `late`.

**Cause.** The home that owes most is left out where homes come and go. In a fleet with no rhythm it was always left out. The brute force did the same, so no test could disagree.

**Fix.** There too it is left out only if two keys have lately left, in the rule and in the brute force.

The first attempt used the count of leavers that fleets with a rhythm use. But among keys that report on change, some keep a rhythm by luck and then seem to leave, which still hid the home in one trace of six. So only proven, tight keys count as leavers here, as only they count as owing.

**Cost.** All 66 figures of `HoldTrials 1` are unchanged. None of its fleets has both kinds of key, and in such a fleet the first large home to leave for good now causes a hold. A partition's answer to a roll call has one more number.

**Test.** `HoldRuleTest.oneLargeHomeIsAwaitedAmongKeysWithNoRhythmUnlessOthersHaveLeft`.
