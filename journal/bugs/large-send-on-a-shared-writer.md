# A large send waited for as long as another thread kept sending

**Found by** an independent test of the Java client and the Kafka source.

**How it showed.** With `maxPendingBytes` at 4 MiB and one thread sending 2,000 rows a second, another's send of 120,000 rows blocked for 40 s, until the first stopped. All its rows were `late`.

**Cause.** A send that did not fit waited until nothing was pending, while smaller ones went past it.

**Fix.** A send that has not fitted for a second waits only for half of the room.

The first fix let it in at once. An independent test then ran two bulk senders beside one of single rows, which found the limit always passed: 15,763 of its 20,000 rows were `late`.
The second let any send in after a second, and the next test did the same with twelve senders. Sends of up to half the limit now go by the old rule alone, which `aSendOfUnderHalfTheBoundNeverGoesPastIt` holds.

**Cost.** The heap may hold the limit and one send, as the docs say. It used to hold about the larger of the two.

**Test.** `OutboxTest.aSendLargerThanTheBoundDoesNotWaitForAFewReadings`, and `aSendThatDoesNotFitLeavesTheRoomToSmallOnesForASecond`, which failed on the first fix.

## Half of the room never came free

**How it showed.** Four threads sent 2,000 rows at a time, flat out, and kept the room full. A fifth's send of 300,000 waited past the lateness.

| option | outcome |
| --- | --- |
| Strict order | On paper, a thread of single rows gets one row in for each round of the bulk senders, which is the failure above again. |
| Order by size and arrival, as routers do | On paper, a thread has only one send waiting, so it loses its place between two of them. |
| **The oldest send may be overtaken by as many bytes as it needs** | Chosen. Small sends and large ones then share the room by bytes. |

**Test.** `OutboxTest.smallSendsOvertakeALargeOneByNoMoreThanItsOwnSize`.

## A partition that is down

**How it showed.** That fix had a cost, which its author marked. While a partition that was down held over half of the room, a large send stopped the other threads too, though that could free nothing for it.

**Fix.** The room alone cannot tell a partition that is down from a slow one, but its lane can. After 500 ms with no verdict it says how much heap the partition holds. While the oldest send cannot fit beside that, others pass it freely. They still count against it, so it has its turn at the partition's next verdict.

**Not chosen.** A time limit on holding the others back. Under a slow cluster it would starve the large send again.

**Cost.** The others can still stop for up to 750 ms. Partitions whose verdicts are over 500 ms apart count as down in between.

**Tests.** `StreamWriterTest.aLargeSendBehindASilentPartitionStopsNoOtherThread`. `OutboxTest.aLargeSendBehindAPartitionThatIsDownStopsNoOtherThread` ran the same steps as its neighbour and wanted another answer. It now says that the partition is down.
