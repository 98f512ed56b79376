# The resend of a saved reading was refused after a change of timing

**Found by** an independent test that checked a record of clients' requests, and by seed 44 of the redesign.

| after | the resend was told | cause | fix |
| --- | --- | --- | --- |
| `ahead` was lowered | `future` | The time was tested before the identity. A large HTTP request was even refused at the node, with no look-up. | The identity comes first. The node leaves rows to the partition until the clock has passed all that earlier terms can have saved. |
| `outage` was removed to end a hold | `late`, forgotten | What was forgotten went by the newest terms, and so jumped forward by `outage.lateness`. | It goes by the longest hold that any terms allowed while the slide was open. |
| `remember` was lowered and raised, and the partition split | plain `late` | A child took the slides before its own origin for ones that the stream never had. | Only those before the stream's origin are. |

In each case the reading counted.

**Cost.** After `outage` is removed, blocks are kept for up to `outage.lateness` longer. The documented order of verdicts now has `duplicate` before `future`.

**Tests.** `ChangingTermsTest.aSavedReadingIsADuplicateUnderAShorterAhead` and `secondsThatAChangeStopsHoldingAreRememberedFromThen`, `TermsChangeTest.aChildAdmitsThatItsParentMayHaveSavedWhatIsForgotten`,
and `HttpTest.aLargeRequestLeavesToThePartitionWhatALongerAheadMayHaveSaved`.
