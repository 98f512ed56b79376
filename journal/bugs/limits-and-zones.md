# The limits of a cluster ignored zones

**Found by** an independent test of [those limits](what-a-cluster-can-hold.md).

**How it showed.** Nine nodes were in zones of 1, 4 and 4. A manifest was accepted as 63 MiB a node, and the lone node, which held all 960 partitions, ran out of heap, again at each restart.

**Cause.** `Capacity` checked the average node. It also counted nodes that were unreachable, on which nothing new is placed.

**Fix.** It asks `Placer` for the nodes that it would use, and for the share of the busiest. The k largest zones take k replicas of a part at most, so the nodes outside them share the rest.

**Cost.** A manifest near the limits is refused while a node is away.

**Tests.** `CapacityTest.theOnlyNodeOfAZoneCountsAsHoldingEverything` and `aNodeThatIsAwayCountsAsHoldingNothingNew` failed before.
