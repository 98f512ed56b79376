# `outage` held nothing in its first seconds

**Found by** an independent check of clients' records, on real processes.

**How it showed.** 3,000 devices had each reported every 10 s for over a minute. `outage` was added, or taken out and put back, and the cluster was restarted. 7,500 of the backlog's 9,000 readings were `late`.

**Cause.** A live partition without `outage` kept three counts. A usual count takes ten unless keys repeat within them, and by then the silence's own seconds had made it 0.

**Fix.** Counts are always kept. Loans are forgotten when they were before, so no more accounts stay on the heap.

**A trap.** Operators end the hold of a fleet that has shrunk by taking `outage` out and putting it back, which [rested on the forgetting](outage-declared-at-going-live.md).
So a partition now forgets as `outage` is added, and only if its newest seconds are unlike the usual count: short, silent, or the first of a fleet. It keeps all of those, and at least three as before.

**What stays.** A silence whose first seconds have closed before `outage` is added is not held. It looks just like a hold that the operator has ended.

**Cost.** A partition without `outage` keeps 87 more counts, on the heap and in its snapshot, and sorts a minute of them at each close.

**Tests.** In `OutageTest`, `aSilenceJustAfterOutageIsAddedSavesItsBacklog` and `outageThatIsAddedGoesByWhatTheFleetHasBecome` failed without the fix.
`takingOutageOutAndPuttingItBackEndsTheHoldOfAFleetThatHasShrunk` guards the trap.
On three real nodes, all 9,000 are now saved, after a restart and after a silence.
