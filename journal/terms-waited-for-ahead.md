# B70: new terms waited for all of `ahead`

**Found by** an independent test of everyday use. After a load with `ahead: 1d`, a longer `lateness` began a day later.

**Cause.** The change was put past every slide that could hold a reading.

**Fix.** Adoption already moves a change past every slide that does hold one. So the guess now looks at most 10 s ahead. It is not dropped, since rows on which tentative terms disagree get 503, and readings a few seconds ahead are common.

**What is left.** One reading that really is a day ahead still puts the change off by a day, since a second keeps the terms that it began with. So does a change that 0.3.0 has put there. A refusal used to quote the newest lateness meanwhile, and now names that of its own second too (`ChangingTermsTest.aRefusalQuotesTheLatenessOfItsOwnSecond`).
A lateness need only begin after the seconds that have been judged by the old one. But a partition answers an adoption with one number, the last second in use, which `max_rate` needs. A second number in that log entry's reply would cure it, and was not tried. `DerivedLatenessTest.aLongerLatenessDoesNotWaitForOneReadingFarAhead` is marked.

**Tests.** `DerivedLatenessTest.afterGoingLiveWithNoWaitForTheOldAhead` and `whenAReadingFarAheadPutsAChangeOff`.
