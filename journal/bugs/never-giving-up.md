# A Java subscriber never gave up on a result that no node had room for

**Found by** an independent test of the clients.

**How it showed.** Each node answered 200, sent empty lines while it loaded the result, and ended with `overloaded`. With a `giveUpAfter` of 10 s, `next` was still waiting at 70 s.

**Cause.** Every empty line counted as service.

**Fix.** A second clock runs from the first `overloaded`, until there is a result or progress, or a connection lasts 30 s or until it is overdue.
It first ran from the last such event. Two independent tests read that a subscriber that had waited 20 s would then give up at one refusal, and `aSubscriberThatHasWaitedForLongStillTriesAgainAfterARefusal` showed it.

Voiding all the empty lines of a connection that ends in an error would be wrong: a subscriber that has waited an hour for a result would give up at the first refusal.
`unavailable` is left as it was. A rolling restart ends several short connections so, and each had been serving.

**Test.** `ResultSequenceTest.signsOfLifeBeforeARefusalAreNoService` timed out before.
