# A newcomer with a small heap throttles a healthy stream

**Found by** an independent test on real nodes.

**How it showed.** Three nodes of 600 MB saved 32,000 readings a second with `lateness: 50s`. A fourth of 160 MB joined, and within 30 s it was given five of six partitions for balance.
Senders got 429 and stayed 25 to 30 s behind until the load ended. No saved reading was lost, but in one run over HTTP, 219,090 that were first sent on time ended as late. Release 657357e falls behind too.

**Cause.** A partition's `Weight` has only the heap of its keys, so `Layout.fits` and `HeapRelief` do not see open readings. `Arrival` asks only whether the snapshot fits now. The fullest host then caps each of its partitions.

**Tried.** `PartitionHost.weigh` reported the greater of its keys' share and all that it holds but caches. The test passed. On real nodes one partition moved and nothing got 429, though the load ended 10 s after that move.
It was left out as unproven: `ScalingTest` and the rest of `SmallHeapTest` had not finished, and no seeds were run. It would also let a passing backlog of open readings start a move for heap, which was not examined.

**Test.** `SmallHeapTest.aNewcomerWithLittleHeapDoesNotThrottleASteadyStream`, expected to fail. Its neighbour sends the same load while a node with as much heap joins.
