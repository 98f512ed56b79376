# Nodes added in an overload got readings refused

**Found by** a reading of our own notes on overload, and then shown in the simulation. Three overloaded nodes refused nothing. With three more added, 592 readings that were sent on time were `late`.

**Cause.** Copies of history, and every feed's trimming and forcing, queued on the same workers as ingest and in order of arrival. The allowance for background work paces
the bytes that are copied, but does not say who goes first.

**Fix.** They are now upkeep, which gets 7% of a worker that ingest and tasks both want ([more](low-priorities-crowd-out-a-high-one.md)). Copies that a commit waits for still go with ingest.

**Test.** `CrowdingTest.nodesAddedInAnOverloadRefuseNoReading`. It passed with the first version of the new order, so we did not find out which part of that it needs.

**Cost.** On a full node a move takes longer.
