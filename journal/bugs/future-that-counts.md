# A reading counted although its only verdict was `future`

**Found by** seed 7104625, an independent test that checked a record of clients' requests, and a reading of every path to `future` during the redesign.

In each case the sender gave up on one attempt, its resend was refused, and the first attempt then saved the row. [Stale attempts](../decisions/stale-attempts.md) has the earlier work.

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
`aSendThatTheNetworkHeldUpDoesNotCountAfterItsResendWasRefusedAsFuture` is the sender that carries nothing, for which see the last section.

## What a test of sightings found

| how it showed | cause | fix |
| --- | --- | --- |
| On busy cores, `surety ingest` of a file that runs into the future stopped with exit 1 in 9 runs of 10, and never sent its later rows. | The client still called every `future` after a resend unknown. | It is final for a row that was in the future by every attempt's sighting. An older attempt's answer that is not sure waits for the latest one's. |
| Two rows counted whose resend was told `future`. | A send failed with its first batch, while its other batches went on with newer sightings. | A send fails only once all its batches have ended. A node's own merged sends still fail at once, since they carry their arrival. |
| Under a manual clock that moved ten times a second, a sink's on-time readings turned late behind those of fast devices. | Only a wall clock's sighting was a ground for refusal. So a row that the clock reached on its way held its batch for 2 s. | A manual clock's is too, if the controller confirmed it after the batch was made. |

`TermsChangeTest.soIsOneThatAManualClockReachedOnItsWay`, `StreamWriterTest.saysFutureIfEveryAttemptCarriedASightingBeforeTheRow` and `OutboxTest.aSendFailsOnlyOnceNoneOfItsBatchesCanBeSentAgain` failed before.

## Senders that carry nothing

**What was missed.** The proof above shows that a held-up copy and an honest resend must get the same answer. It does not show that the answer must be a verdict.
If it is 503, the two runs part: a sender that is waiting tries again, and nobody waits for the held-up copy.

**Fix.** A partition remembers a digest of each identity that it refuses as `future`. An undated send that brings one, once its time has come, is sent back, and the digest is dropped.

The first design had the partition drop the digest as it answered. Reading every path against it found five holes.

| hole | what was built |
| --- | --- |
| A node that loses the reply tries again by itself, and that try saves the row. So would a second copy of the row in the same batch. | Sending back changes nothing. The node drops the digests with a second call, once it will try no more. |
| An MQTT message for two partitions failed with the first failure, and was retried although the other had sent it back. | It waits for all its batches, and being sent back outranks other failures. |
| A 503 for a merged batch would disconnect every device in it. | The failure carries the other rows' verdicts. |
| A node refused the future rows of a large, slow request itself, so no partition knew of them. That defeated sightings too. | `HeldUpBatch` is gone. The partition refuses them by the request's arrival. |
| A child knew nothing of what its parent had refused. | It asks before it inherits. Moving the fence past those seconds instead would let one fast clock delay a split by an hour. |

**Tickets.** A ticket now holds the streams' clocks, so it is a sighting for HTTP, and needs no digest.
A Java writer renews its sighting after a 503, but an HTTP sender is told to repeat the same request, and would be sent back for ever. So a ticket that is too old for a row gets 412.
Refusing the row as `future` was the other choice. But a program that kept one ticket would then lose punctual readings whenever another device's clock ran fast.

| not built | why |
| --- | --- |
| `future` for good | It turns away the honest resend. |
| Sending back every undated row of a second that has had a refusal | One fast clock would give every sender a 503 each second. |
| 429 in place of a `future` that cannot be remembered | Exact, but a file in the wrong time zone would never get its verdicts, and would fail the requests merged with it. |
| Keeping digests for `remember` | That can be seconds, and a manual clock crosses it at once. They reach an hour past `ahead` under a wall clock, and any distance under a manual one. |

**What stays impossible without a date.** If a row is sent back n times before it is saved, n + 1 held-up copies are the same bytes as one patient sender, so they save it. Here n is 1.
And a sender can name any number of identities, which no bounded memory can hold. The furthest in the future are forgotten first, since they need the longest delay.
A message at QoS 0 cannot be sent back, so its node tries again for it.

**Cost.** An honest resend takes one more try, and a request one more for each 131,072 of its rows that have such a row. Over MQTT that is a reconnection.
Undated rows of a second with digests leave the column-wise path. Other seconds, and dated senders, pay one test a batch. A split takes one more commit at the parent for each child.

**Tests.** In `TermsChangeTest`, from `aSendThatTheNetworkHeldUpDoesNotCountAfterItsResendWasRefusedAsFuture` on, and the cases on sending back and tickets in `HttpTest` and `MqttTest`.
On three real nodes, with one killed between the refusals and the copies, no held-up copy counted over HTTP, with or without a ticket, or over MQTT. Each honest resend was saved.

**QoS 0 was looked at again.** Keeping such a message as refused would be one line. But take a plug whose clock is an hour fast, and is then put right. For an hour, each of its punctual readings has an identity that was `future`, and is the same bytes as a held-up copy. The plug's must count and the copy must not. Refusing both would cost ordinary readings, so the test stays marked.
