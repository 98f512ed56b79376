# A large send waited for as long as another thread kept sending

**Found by** an independent test of the Java client and the Kafka source.

**How it showed.** With `maxPendingBytes` at 4 MiB and one thread sending 2,000 rows a second, another's send of 120,000 rows blocked for 40 s, until the first stopped. All its rows were `late`.

**Cause.** A send that did not fit waited until nothing was pending, while smaller ones went past it.

**Fix.** A send that has not fitted for a second waits only for half of the room.

The first fix let it in at once. An independent test then ran two bulk senders beside one of single rows, which found the limit always passed: 15,763 of its 20,000 rows were `late`.
The second let any send in after a second, and the next test did the same with twelve senders. Sends of up to half the limit now go by the old rule alone, which `aSendOfUnderHalfTheBoundNeverGoesPastIt` holds.

**Not done.** Serving sends in order would stop every thread behind a large send for as long as one partition is down.

**Cost.** The heap may hold the limit and one send, as the docs say. It used to hold about the larger of the two.

**Test.** `OutboxTest.aSendLargerThanTheBoundDoesNotWaitForAFewReadings`, and `aSendThatDoesNotFitLeavesTheRoomToSmallOnesForASecond`, which failed on the first fix.
