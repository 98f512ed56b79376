# A silence within a minute of a lull was not held

**Found by** an independent check of clients' records, on real processes with no fault.

**How it showed.** A fleet of 100 readings a second missed three seconds, under a lateness of 5 s. Half a minute later it fell silent for a minute, and 5,418 of the backlog's 5,892 readings were `late`.
Meters that gave each partition two readings a second lost up to two thirds of theirs, under a lateness of 2 s.

**Cause.** A second waited to see only if its run was over twice the longest gap. When it is due, its run is just the lateness and one second long, so it closed.
The next one's run was no longer, since closed seconds were not counted. They counted as a usual gap instead, so the longer the silence lasted, the less it looked like one.

**Fix.** A run waits once it is longer than any gap in the minute before it began. Its closed seconds count as part of it, and are no gap until it ends (`Gaps`).
So a partition keeps 90 counts. With 60, a lull that comes once a minute would leave the count as the next came in, and each would seem the longest.

**The same mistake elsewhere.** One empty second made the least count 0, so for a minute no second with readings could be the partial one in which a silence began. That now goes by the least of the seconds that have readings.

**Still open.** Where usual gaps outlast the lateness, a silence loses its first seconds: as many as the difference. When they are due, the log is the same as in a healthy lull.
To save them, every such lull would have to delay results, so that was not built. `aSilenceSavesItsFirstSecondsThoughLullsOutlastTheLateness` is expected to fail.

An independent test of this fix, on real nodes, found three older ways in which a lull costs all of a backlog that was due. Each has a test in `OutageTest` that is expected to fail.
No fix was tried: each would hold more seconds of fleets with lulls, and there was no time to test that for false holds.

| 8 readings a second, a lateness of 5 s | cause | test |
|---|---|---|
| a lull of 19 s, 13 s of readings, a silence | The silence's first seconds close, and with the lull they make the median 0. | `aSilenceSoonAfterALongLullIsHeldOnceItOutlastsIt` |
| a lull of 8 s, later a silence of 46 s, and a live second before its backlog | `Silences.followRun` counts only open seconds towards the 45 that it takes. | `theSecondsThatHaveClosedCountTowardsASilencesLength` |
| a lull of 4 s, and a silence when the stream is 14 s old | With over a quarter of its seconds empty it is no fleet, and has no usual count until it has 60. | `aSilenceAfterALullInAStreamsFirstMinuteSavesItsBacklog` |

**Cost.** A lull that outlasts both the lateness and the last minute's longest now delays results until its next reading. Before, it had to be twice that longest.
A sender that lags by most of the lateness meets this with shorter lulls. A small partition's silence that gets no backlog is held for up to half a minute more, as a large one's is.

**Tests.** In `OutageTest`, `aSilenceAfterALullSavesItsWholeBacklog` and `aSilenceIsHeldOnceItOutlastsTheUsualLulls` failed without the fix. `aFleetWithRegularLullsIsNeverHeld` guards against false holds.
On three real nodes, the first fleet now loses nothing. The meters lose 3 readings of 686 where they lost 449, all in the silence's first second.
