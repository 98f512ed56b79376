# Slow callbacks let a writer fill the heap

**Found by** an independent test of the Java client and the Kafka source.

**How it showed.** One thread called `sendRow` flat out, with a callback of 20 microseconds and `maxPendingBytes` at 16 MiB. The heap held 485 MiB when the test was stopped.

**Cause.** A batch gave its room back when it was answered, and then waited for the callback thread in a queue with no bound.

**Tried, and undone.** In c6f18658 a send waited while such batches took over `maxPendingBytes` and the callback thread was runnable. The heap fell to 29 MiB.
But a thread that is blocked on a socket counts as runnable, and an independent test hung a gateway for good: its callback wrote verdicts to a peer that was still sending. The released client runs that program, and the hang is the worse bug.

**Still open.** Any bound deadlocks some program whose callbacks wait for its sender, and the client cannot tell what a callback waits for. Waiting only while callbacks keep completing would mend the case above, and was not built.

**Test.** `OutboxTest.aSendWaitsForCallbacksThatAreFarBehind` is expected to fail. Two others there guard against the deadlocks.
