# A cold start, and 500 partitions on three cores, get readings refused

**Both are open, and no fix was written.** They were found by a reading of our own notes, and tried again once workers [pushed senders back](saving-past-capacity.md).
The real runs were one each, on one-core nodes whose cores other work was also using, so they show the symptom and no capacity.

## A cold start

Three new nodes got 400,000 readings a second from their first moment. They saved about 14,000 a second for 16 s, refused about 5,000,000 as `late` between 8 and 32 s, and kept up from then on.
No partition lost its leader to a stall, so this is no longer a collapse. It is an overload while the JVM compiles: a batch is pushed back, and its second closes before it is taken.

The order of work cannot mend that. Judging a batch by when it was first sent would keep its second open, which is what [`outage`](../docs/ingest.md#held-seconds) does for a stream that asks for it.

`CrowdingTest.aColdStartRefusesNoReading` shows it, with steps that are slow for 10 s.

## 500 partitions

Applying a stream of 500 partitions to three one-core nodes ended in 503 after 7 s, since the node that was asked lost touch with the others. Each replica polls, probes and
closes slides several times a second with no readings at all, and `Capacity` weighs only heap and files.

The fix is a limit of partitions for each core, checked at `apply`. It needs the controller to know the fewest cores of any node, and a replica's idle cost measured on a quiet machine, which we did not have.
A guessed limit would refuse manifests that work today.

`CrowdingTest.partitionsThatApplyAcceptsRefuseNoReading` shows it, and its twin with six partitions passes. With the fix it must expect the refusal.
