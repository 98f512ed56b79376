# A writer stayed with two nodes that were cut off

**Found by** an independent test of the Java client and the Kafka source.

**How it showed.** Two nodes of five were cut from the rest for 25 s: the leader of a writer's only partition, and the node whose address it had been given. It got no verdict until the cut healed, and 201 of 342 readings were then `late`. The majority served that partition all along.

**Cause.** A lane avoided only the node that had failed last, so its batches went from one cut node to the other and back. The route is asked of the node that judged last, which was one of the two as well.

**Fix.** A lane remembers every node that has failed it, until it gets a verdict a second or more after the last failure. It prefers any other, and then the one that failed longest ago. The first verdict from the majority makes that node the source of the route.

**Cost.** While a partition has no leader, a writer may connect to more nodes than it did.

**Test.** `StreamWriterTest.getsPastTwoNodesThatAreCutOffTogether`.
