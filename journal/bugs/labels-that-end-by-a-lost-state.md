# Labels whose end is taken from the state that was lost

Both are open. **Found by** a tester. One node of three is stopped, something happens, and the other two are lost. The manual's steps for two lost machines follow.

| what happens meanwhile | how it shows | cause |
| --- | --- | --- |
| Readings are saved, a manual clock is advanced, and their results are read. | Once the clock is advanced again, those results are empty and `exact`. Only the first has `decided_again`. | `Doubts.noteLostDecisions` ends the doubt at the survivor's time. |
| `ahead` goes from 1 s to 5 minutes, and readings for 75 s ahead are saved. | Their result is empty, with no `gap`. | `Mending.labelLostMajorities` takes the survivor's `ahead`. |

The survivor cannot know either. The likely fix is a doubt with no end until `surety confirm`, whenever the control log was lost. It was not tried.

**Tests.** `LostStateTest.resultsThatAManualClockDecidesAgainSaySo` and `aGapReachesAsFarAsALostAheadDid` are expected to fail.
