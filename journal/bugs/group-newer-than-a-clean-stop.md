# A new stream kept a cleanly stopped node out

**Found by** an independent test of recovery.

**How it showed.** One of three nodes was stopped with SIGTERM, a stream was applied, and a second node died. The first then waited for the dead one's word on the new partition.

**Cause.** [Farewells](../decisions/restart-beside-a-dead-voter.md) are kept by group, and a newer group has none. The node could not rule out that another process of its own had taken part, on a disk that has since gone back.

**Fix.** The controller can rule that out, since a process hosts no partition before it is admitted under a token. At SIGTERM a node stops following the map, and stores its token with the last version that it acted on. An admission now says which token was admitted before it. If the two match, every later group is new to this node, and starts without the guard, just as one that is made while it runs.

[The earlier plan](what-disks-cannot-tell.md) was one keeper for each node, with a new model. It is not needed: the control log puts admissions in one order, so only one process can follow a given stop. The controller vouches for nothing if its own log may have gone back, and a repeated admission finds its own token, so both fall back to the guard.

**Tests.** `RestartBesideADeadNodeTest.aStreamThatIsAppliedDuringACleanStopDoesNotKeepTheNodeOut`, which was marked. `aCleanStopVouchesOnlyForTheNextProcess` puts the stopped disk back after another process has run, and requires the wait. The models do not cover this rule.

**Cost.** One small forced file at each clean stop.
