# A newcomer with a small heap throttles a healthy stream

**Found by** an independent test on real nodes.

**How it showed.** Three nodes of 600 MB saved 32,000 readings a second with `lateness: 50s`. A fourth of 160 MB joined, and within 30 s it was given five of six partitions for balance.
Senders got 429 and stayed 25 to 30 s behind until the load ended. No saved reading was lost, but in one run over HTTP, 219,090 that were first sent on time ended as late. Release 657357e falls behind too.

**Cause.** A partition's `Weight` had only the heap of its keys, so `Layout.fits` and `HeapRelief` did not see open readings. `Arrival` asks only whether the snapshot fits now. The fullest host then caps each of its partitions.

**Fix.** `PartitionHost.weigh` reports the greater of what its keys count as and what its open readings take. Moves for balance, moves for heap and the choice of a node for a rebuild or a drain all go by that one figure.
A first attempt reported all that the replica held but caches. That differs between replicas, and a weight must not. The sum of the two was not tried: it would shift the placement of every keyed stream, and keys are already counted generously.

**Cost.** A backlog that keeps many readings open over a survey can start a move for heap that a calmer minute would not need.

**Test.** `SmallHeapTest.aNewcomerWithLittleHeapDoesNotThrottleASteadyStream` failed without the fix. Its neighbour shows that a node with as much heap still takes partitions.
An independent test on real nodes got 1,230 refusals before the fix and none after it, and none in 13 runs with bursts, holds, splits and drains.

**What it left.** That test then drained one of the three large nodes, and the small one got all six partitions, since nothing else could: 125,538 readings ended late. A rebuild does the same, and so does 657357e.
`Arrival` is asked only for a snapshot, and admits up to 90% of the budget where ingest stops at 65%. A stricter test there was not tried: it would leave a rebuilt partition on two copies for good, and miss a replica that catches up from the log.
[Spilling any open second](../decisions/any-second-spills.md) mended it.
