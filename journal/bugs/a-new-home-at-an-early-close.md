# A new home lost one second of its backlog

**Found by** an independent test of a recorded history, which saw five such rows once and named the cause from the code. A later one aimed at it, and 8 of 60 new homes lost six seconds each: the leader no longer took them for new in the seconds that followed. With the fix, none does.

**Cause.** The leader chooses the homes that a second stays open for, and then logs that. A new home's first batch could be applied in between. It made the home known, and open in the seconds that had closed early so far. The entry that followed knew nothing of it, and closed the next second for it.

**Fix.** A new home is open in that next second too. Only one such entry is on its way at a time, so one second is enough. Entries of earlier releases replay by the old rule.

| not built | why |
| --- | --- |
| Choosing only when no batch is on its way | Under load one always is. |
| Logging how many homes the leader knew | Exact, but a replica would need the order in which it met them. It would spare a home that is withheld anyway one second. |

**Test.** `EarlyCloseTest.aNewHomeKeepsItsBacklogWheneverItsFirstBatchComes` brings a home on in each millisecond of a second. Two of the 1,000 lost a reading.
