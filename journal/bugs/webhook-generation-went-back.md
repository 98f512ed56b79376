# A webhook's generation fell after going back to copies

**Found by** an independent test of the operator's tools. After going back to copied directories, it declared its webhook again, as the manual says. The generation went from 4823374 to 4011009, so a receiver that followed the manual ignored every later alert. The status said `running`.

**Cause.** [The generation](webhook-changes-in-order.md), new in this release, was the webhook's id. A start of all nodes skips a random number of ids. That keeps two histories' ids apart, but not in order.

**Fix.** The generation is now the version of the control state that began it. At each start of all nodes the version goes on from the clock, so it rises across histories. A webhook that 0.3.0 stored has generation 0 until it changes.
Ids could not follow the clock instead, since each shares its 64 bits with the cluster's id.

**Cost.** Generations pass 2^32, though they stay far below 2^53.

**Test.** `WebhookCursorTest.itsGenerationRisesThoughAllDisksHaveGoneBack` failed with ids for generations. The finder's script passed five times in a row.
