# MQTT sessions were full at 42% of their stated room

**Found by** an independent test of limits (B65).

**Cause.** They took 1/16 of the budget, which can be half the heap, and new sessions only three quarters of that.

**Fix.** They take 1/8 of the budget. Lasting sessions may fill 90% of it, and clean ones 95%, so the former cannot shut out the latter. A group that turns a message away says so among the status's decisions, at most every ten minutes. It does not make its nodes unhealthy, since a load balancer would then drop them all.

**Cost.** Up to 9% of a large heap.

**Test.** `SessionMachineTest.aGroupHoldsAClientForEach250BytesAndThenStillServesCleanOnes` failed before.
