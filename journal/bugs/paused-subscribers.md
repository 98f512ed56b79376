# A dead spare ended a subscriber that paused

**Found by** an independent test of the Java client under faults.

**How it showed.** With `connections(2)` and one of two nodes down, a program that did not call `next` for longer than `giveUpAfter` got its four queued lines and then `UNAVAILABLE`, though the other node served throughout.

**Cause.** Service was noted after each line was handed over. The healthy connection was blocked handing one over, so the spare, failing again and again, saw none.

**Fix** (`27302594`). While any connection holds a line that waits for the program, the subscription is being served, and the time starts afresh when that wait ends.

**Test.** `ResultSequenceTest.timeSpentWaitingForTheProgramIsNotTimeWithoutService`. A first version, with real servers and a `giveUpAfter` of 3 s, also failed without the fix, but could have failed with it on a busy machine.

**Cost.** None.
