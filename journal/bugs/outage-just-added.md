# `outage` held nothing in its first seconds

**Found by** an independent check of clients' records, on real processes.

**How it showed.** 3,000 devices had each reported every 10 s for over a minute. `outage` was added, or taken out and put back, and the cluster was restarted. 7,500 of the backlog's 9,000 readings were `late`.

**Cause.** A live partition without `outage` kept three counts. A usual count takes ten unless keys repeat within them, and by then the silence's own seconds had made it 0.

**Fix.** Counts are always kept. Loans are forgotten when they were before, so no more accounts stay on the heap.

**A trap.** Operators end the hold of a fleet that has shrunk by taking `outage` out and putting it back, which [rested on the forgetting](outage-declared-at-going-live.md).
So a partition now forgets as `outage` is added, and is left with the counts that it used to keep. Only if its last closed minute and its open seconds are all near the median does it keep that minute.

**A failed attempt** forgot only when the newest closed seconds were unlike the usual count, and kept those. An independent test of it, on real nodes, found three regressions:

- A fleet had shrunk in seven of its ten turns. If the newest closed second was whole, nothing was forgotten, and the hold came back.
- An old gap was kept as a usual one, so a silence of 30 s lost 200 of its 240 readings.
- Of a fleet that reports in the first 15 s of each minute, only the burst was kept, so its usual pause was held.

**What stays.** A silence that began over two seconds before `outage` is added may not be held. It looks just like a hold that the operator has ended.
A fleet whose last minute was not steady still has the bug, until ten seconds are counted. One thin second looks like a fleet that has shrunk in one turn, and a fleet that has just begun looks like a burst.
So `aSilenceJustAfterOutageIsAddedSavesItsBacklogThoughOneSecondWasThin` is expected to fail. So are `outageThatIsAddedGoesByAFleetThatHasJustBegun` and `outageThatIsAddedGoesByAFleetThatHasJustShrunk`, which the failed attempt passed.

**Cost.** A partition without `outage` keeps 87 more counts, on the heap and in its snapshot, and sorts a minute of them at each close.

**Tests.** In `OutageTest`, `aSilenceJustAfterOutageIsAddedSavesItsBacklog` failed without the fix.
`takingOutageOutAndPuttingItBackEndsTheHoldOfAFleetThatHasShrunk` guards the trap.
The failed attempt fails `takingOutageOutAndPuttingItBackEndsTheHoldOfAFleetThatHasShrunkUnevenly`, `aGapFromBeforeOutageWasAddedCostsNoBacklog`, `outageThatIsAddedJustAfterABurstDoesNotHoldTheUsualPause` and `outageThatIsAddedDoesNotHoldAFleetWhoseOpenSecondsShowThatItHasShrunk`.
On three real nodes, all 9,000 are now saved, after a restart and after a silence.
