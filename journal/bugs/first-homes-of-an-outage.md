# The first homes of an outage lost their backlog (B56, J6)

**Found by** an independent test of `keys: silent`. With a cut 0.7 s into a second, 1,500 of 6,000 readings were `late`.

**Cause.** The first second lacked only 3%, and closed. Its missing keys then owed nothing, yet had rhythms, so their homes were neither silent nor in doubt. The same held for a gap of under 5 s within a hold.

**Fix.** A held second stays open for a home that has missed a reading, unless another of its keys is in the second or was not due.

**Cost.** Homes that left in the 15 minutes before a hold are withheld in it. So was a home that missed a reading during it, until [the part for short gaps was undone](homes-that-resume-in-an-outage.md#the-cure-of-the-hole-was-undone).

**Tests.** `RandomSilencesTest.silencesThatOverlap` and `EarlyCloseTest.soDoesAFewHomesGapWithinAHoldForOthers`.
The first draft of the former was wrong: it wanted a group of under 5% saved after the hold for the others had ended.
