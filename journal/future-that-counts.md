# A reading counted although its only verdict was `future`

**Found by** seed 7104625, an independent test that checked a record of clients' requests, and a reading of every path to `future` during the redesign.

In each case the sender gave up on one attempt, its resend was refused, and the first attempt then saved the row. [Stale attempts](stale-attempts.md) has the earlier work.

| the first attempt | cause | fix |
| --- | --- | --- |
| was taken in while a manual clock moved | Its node had the new time, and the partition judged the resend by the old. | The resend's node has the controller confirm the clock before it passes on a `future`. Under a wall clock it checks its own. |
| waited at a node that was paused for 0.4 s | Only pauses of over 0.5 s were noticed. | Those from 0.1 s are, and the attempt carries the earliest that it may have arrived. |
| waited for a parser or a merged batch, for under 0.5 s | Only longer waits were allowed for. | A request with a row in the future passes on its arrival. Others do not, so that one old message cannot fail a merged batch. |
| was handed back, and sent on again within the node's 2 s | Each round took a new horizon. | Later rounds carry that same earliest arrival. |
| waited for a loan while `ahead` fell | Its second entry had no horizon. | It keeps its stamp. |
| was held up across two raises of `ahead`, or one under a clock that stood still | Only the last raise was remembered, by its time. | The stamp counts the changes that its node knew, and the least `ahead` since then applies. |

A partition now remembers the slides for which it has said `future`. The earliest arrival binds only for those. Under a wall clock, a row that was in the future even at the latest possible arrival
is refused, and not sent back: a dense file that runs into the future would have such a row at every try.

**What did not work, on paper.**

- Treating a 0.1 s pause as a long one. A busy node has them all the time, and each first batch after a manual clock has moved would get 503.
- Holding back `future` for rows just past the horizon, until their time has come. The first attempt would wait too, so the edge only moves.
- Answering 503 for a band past the horizon. A file in the wrong time zone has a row in that band at every try.

**What cannot be mended.** Take two runs. In one, a sender is told `future`, waits for the row's time, and sends it again, which must save it. In the other, the network holds up a first send,
the resend is told `future`, and the first arrives at that same later time. The cluster gets the same bytes at the same times in both, so it does the same in both.
A second look found one opening. Over a direct connection, a request cannot be older than the connection, or than the last reply on it. A node could take that as the earliest arrival,
answer 503 and have it sent again. That would catch packets that were delayed, but not a proxy that holds a request and connects later, which is how the bug was shown and is the same two runs again.
It was not built: one device with a fast clock marks every slide as refused, and each other sender whose connection had been idle for `ahead` would then get 503 at its first try.
Making `future` final for an identity would turn away the honest resend, which no verdict allows, and would need memory without bound.

Only the sender can tell the two runs apart. The Java client does, as below. A sender over HTTP or MQTT says nothing of when it sent, and must take the outcome as unknown. A pause of under 0.1 s counts as the network's delay.

**Cost.** Under a manual clock, a batch with a `future` row costs a commit of the control group, and gets 503 while that has no majority. A node looks at its clock 25 times a second, and not 10. A batch takes 18 more bytes in the log.

**Tests.** Four cases in `TermsChangeTest`, three in `ChangingTermsTest`, and `HttpTest.aRequestWithARowThatIsAheadTellsTheClusterWhenItArrived`.

## A sighting of the clock

The Java client called a resend's `future` unknown. That only moved the fault: a program that is told "unknown" sends again, as the Kafka sink does, and that new send is told `future` while the first is still on its way.

**Fix** (`d57febf7`). Every route now shows the stream's clock and its count of changes, and every batch carries the writer's latest such sighting. A batch cannot have been sent before it, so the node takes it as the earliest arrival, for which partitions already had a rule.
That rule binds only in seconds that have had a `future`, so an old sighting costs an ordinary stream nothing. No stored format changed.

Where it does bind, a batch is sent back, and its saved rows return as duplicates. So that this needs a fault, a batch with a row past its sighting first waits for a new one, and says that it has. Rows past that are refused and not sent back, or a dense file that runs into the future would never end.
A node does so only if a wall clock's sighting is under 5 s old: one from a node that was behind, or from before the stream went live, would have good readings refused.

| option | why not |
| --- | --- |
| The sender's own clock | It may be wrong, and says nothing of a manual one. |
| Treat the sighting as the time of sending, in every second | Each batch after a move of a manual clock would be sent back. |
| Send back only the doubtful rows | It needs replies with partial verdicts, through every layer. |
| A header for HTTP | It would help only programs that are rewritten to fetch and send it, and those can as well take the outcome as unknown. |

**Cost.** About 9 bytes a batch. A round trip before a writer's first batch, and before each with a row in the future or just after a manual clock has moved, where it also takes a commit of the control group. The new fields come last and may be left out, so older clients work as before.

**Tests.** In `TermsChangeTest`, `aHeldUpSendThatCarriesASightingDoesNotCountAfterItsResendWasRefusedAsFuture` and the two after it fail if the node ignores the sighting. `StreamWriterTest.aBatchWithARowPastTheLastSightingOfTheClockCarriesANewOne` covers the client.
`aSendThatTheNetworkHeldUpDoesNotCountAfterItsResendWasRefusedAsFuture` is the sender that carries nothing, and is still expected to fail.

## What a test of sightings found

| how it showed | cause | fix |
| --- | --- | --- |
| On busy cores, `surety ingest` of a file that runs into the future stopped with exit 1 in 9 runs of 10, and never sent its later rows. | The client still called every `future` after a resend unknown. | It is final for a row that was in the future by every attempt's sighting. An older attempt's answer that is not sure waits for the latest one's. |
| Two rows counted whose resend was told `future`. | A send failed with its first batch, while its other batches went on with newer sightings. | A send fails only once all its batches have ended. A node's own merged sends still fail at once, since they carry their arrival. |
| Under a manual clock that moved ten times a second, a sink's on-time readings turned late behind those of fast devices. | Only a wall clock's sighting was a ground for refusal. So a row that the clock reached on its way held its batch for 2 s. | A manual clock's is too, if the controller confirmed it after the batch was made. |

`TermsChangeTest.soIsOneThatAManualClockReachedOnItsWay`, `StreamWriterTest.saysFutureIfEveryAttemptCarriedASightingBeforeTheRow` and `OutboxTest.aSendFailsOnlyOnceNoneOfItsBatchesCanBeSentAgain` failed before.
