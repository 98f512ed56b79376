# A very long wait overflowed in the Java client

**Found by** an independent test of the Java client and the Kafka source.

**How it showed.** `giveUpAfter(Duration.ofMillis(Long.MAX_VALUE))` was accepted, and ended the subscription with an `ArithmeticException` at its first failover.

**Cause.** `Duration.toNanos` throws past 292 years. `overdue`, the writer's three waits and `ClusterApi.withPatience` had the same mistake.

**Fix.** All go through `Waits.toNanos`, which saturates.

**Cost.** A wait of over 2.28 years counts as that long.

**Test.** `waitsMayBeEndless` in `ResultReaderTest` and `StreamWriterTest`.
