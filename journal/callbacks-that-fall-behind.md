# Slow callbacks let a writer fill the heap

**Found by** an independent test of the Java client and the Kafka source.

**How it showed.** One thread called `sendRow` flat out, with a callback of 20 microseconds and `maxPendingBytes` at 16 MiB. The heap held 485 MiB when the test was stopped.

**Cause.** A batch gave its room back when it was answered, and then waited for the callback thread in a queue with no bound.

**Fix.** `CallbackQueue` counts those batches, and a send waits while they take over `maxPendingBytes` and the callback thread is running.

**Still open.** The queue has no bound while a callback sleeps or waits for another thread. Keeping the room until the callbacks have run would bound it, but would deadlock a program that sends under a lock which its callbacks take. Such a program works with the released client, and the client cannot tell what a callback waits for.

**Cost.** A sender goes no faster than its callbacks. A writer may hold twice `maxPendingBytes`.

**Test.** `OutboxTest.aSendWaitsForCallbacksThatAreFarBehind`. Two others there guard against the deadlocks. `aSendWaitsForCallbacksThatAreFarBehindAndAsleep` is expected to fail.
