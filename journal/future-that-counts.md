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

Only the sender can tell the two runs apart. The Java client and MQTT do, and call the outcome unknown; a sender over plain HTTP must do likewise. A pause of under 0.1 s counts as the network's delay.

**Cost.** Under a manual clock, a batch with a `future` row costs a commit of the control group, and gets 503 while that has no majority. A node looks at its clock 25 times a second, and not 10. A batch takes 18 more bytes in the log.

**Tests.** Four cases in `TermsChangeTest`, three in `ChangingTermsTest`, and `HttpTest.aRequestWithARowThatIsAheadTellsTheClusterWhenItArrived`.
