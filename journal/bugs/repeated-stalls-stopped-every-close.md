# Repeated stalls stopped every close

**Found by** a tester. With all nodes stopped for 0.7 s in every second, readings were saved and results were 15 to 17 s late, for as long as that went on.

**Cause.** A node that [may have notices unread](../decisions/unread-notices.md) closed nothing until it had listened for 600 ms without a break, even for a second that was long due.

**Fix.** Those 600 ms are now added up across stalls (`Peers.heardThroughMs`). A second closes once it had no reason to stay open at the time through which everything has been read.

Waiting once for each second, as the tester suggested, would lose readings. A second that is long due may be kept open by notices, or by a backlog, and a stall can outlast those while their renewals lie unread. So the wait runs from the latest of the due time, the lapse of the last notice, and the end of the backlog's quiet time.

**Tests.** `SlowNoticesTest.repeatedStallsDoNotStopEveryClose` fails with the old rule, and `aSecondThatIsLongDueWaitsForARenewalThatAStallHasKeptUnread` if lapses are left out. [On real nodes](../measurements/the-writers-scripts-again.md), the latest result then took 3.0 s.

**Left.** With 70% of each second lost, the 600 ms take about 3 s to gather. Early closes under `keys: silent` still wait for 600 ms without a break, since a home may only seem quiet.
