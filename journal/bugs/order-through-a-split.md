# A later send overtook an earlier one during a split

**Found by** an independent test of the Java client.

**How it showed.** With `batchesInFlight` 1, one thread sent each identity twice, with different values, while partitions were raised from 2 to 16. The later send won over a hundred identities in each run.
The Kafka sink and `surety ingest` rely on that order too.

**Cause.** "One batch at a time" held for each partition's lane. When the route changed, new rows went out through the children's lanes while older ones still waited in the parent's.

**Fix** (`27302594`). A new lane sends nothing until the earlier lanes whose keys it shares have drained. The parent's batches are answered only once the children have judged their share, so that is enough.
Reading for a way to break it gave a second cause: the client took any route, so a node that was behind could turn it back to the parent, which would then overtake its own children. Partitions never merge, so a route with fewer is now ignored.

**Test.** `StreamWriterTest.withOneBatchInFlightALaterSendWaitsForThePartitionThatWasSplit`, with both orders of routes.

**Cost.** With one batch in flight, a split's children wait for the parent's queue. Other settings promise no order, and do not wait.
