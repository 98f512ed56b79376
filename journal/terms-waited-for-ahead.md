# B70: new terms waited for all of `ahead`

**Found by** an independent test of everyday use. After a load with `ahead: 1d`, a longer `lateness` began a day later.

**Cause.** The change was put past every slide that could hold a reading.

**Fix.** Adoption already moves a change past every slide that does hold one. So the guess now looks at most 10 s ahead. It is not dropped, since rows on which tentative terms disagree get 503, and readings a few seconds ahead are common.

**What is left.** One reading that really is a day ahead still puts the change off by a day, since a second keeps the terms that it began with. So does a change that 0.3.0 has put there. Meanwhile a refusal quotes the newest lateness.

**Tests.** `DerivedLatenessTest.afterGoingLiveWithNoWaitForTheOldAhead` and `whenAReadingFarAheadPutsAChangeOff`.
