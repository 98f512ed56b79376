# B70: new terms waited for all of `ahead`

**Found by** an independent test of everyday use. After a load with `ahead: 1d`, a longer `lateness` began a day later.

**Cause.** The change was put past every slide that could hold a reading.

**Fix.** Adoption already moves a change past every slide that does hold one. So the guess now looks at most 10 s ahead. It is not dropped, since rows on which tentative terms disagree get 503, and readings a few seconds ahead are common.

That left one reading that really was a day ahead, which still put the change off by a day. A refusal quoted the newest lateness meanwhile, and now names that of its own second too.

**Second fix.** A partition answered an adoption with the last second that held any reading. But a reading binds its second to the old terms only if the new would have judged it otherwise.
It now answers with the last second that has closed, refused, lent or borrowed, or that holds more than its share of the new rate. The answer is no part of the state, so no format changes.

| considered | why not |
| --- | --- |
| A second number, for changes of `lateness` alone | A higher `max_rate` would still wait, and one change would have two first slides. |
| Ignore every second ahead when the rate rises | One that has refused a reading as `over_rate` would save its resend. |

`models/rate-change.pml` holds with the new answer, and fails if readings are not reported at all.

**What is left.** A second far ahead that has used up a share still puts a change off. So does a change that 0.3.0 has put there.

**Cost.** A shorter `lateness` now applies to seconds over 10 s ahead that already have readings.

**Tests.** `DerivedLatenessTest.afterGoingLiveWithNoWaitForTheOldAhead` and `newTermsDoNotWaitForOneReadingFarAhead`. Two cases of `ChangingTermsTest.aSecondAheadKeepsItsTerms…` fail without the second fix.
The test that derived streams follow a change which is put off now uses a lower rate to put it off.
