# Slow callbacks let a writer fill the heap

**Found by** an independent test of the Java client and the Kafka source.

**How it showed.** One thread called `sendRow` flat out, with a callback of 20 microseconds and `maxPendingBytes` at 16 MiB. The heap held 485 MiB when the test was stopped.

**Cause.** A batch gave its room back when it was answered, and then waited for the callback thread in a queue with no bound.

**Tried, and undone.** In c6f18658 a send waited while such batches took over `maxPendingBytes` and the callback thread was runnable. The heap fell to 29 MiB.
But a thread that is blocked on a socket counts as runnable, and an independent test hung a gateway for good: its callback wrote verdicts to a peer that was still sending. The released client runs that program, and the hang is the worse bug.

**What cannot be had.** A strict bound deadlocks some program whose callbacks wait for its sender, and the client cannot tell what a callback waits for. One that spins until a send returns looks the same as one that spins for a minute.

**Fix.** A batch counts until its callbacks have run, for as long as they keep completing. Once one has run for a second, all that is queued behind it is written off.

| detail | why |
| --- | --- |
| Progress is counted by send, not by batch | A batch has up to 16,000 callbacks, so those of 0.1 ms would have looked stuck. |
| It is counted for the client, not for each writer | Writers share the thread, so one's callbacks would have looked like a stall to another. |
| The backlog is written off for good | The first design only let sends pass while callbacks stood still. If they need a lock that the sender holds while it sends, each send then waits a second, lets a few through, and waits again: nearly the old hang. Now a stall buys a whole `maxPendingBytes`. |
| A callback that sends does not wait a second | There the client does know what it waits for. |

**Cost.** A program whose callbacks wait for its sender loses a second for each `maxPendingBytes` that they fall behind. Callbacks of over a second each still have no bound.

**Tests.** In `OutboxTest`, from `aSendWaitsForCallbacksThatAreFarBehind` on. That one used to demand a wait of 30 s for a single spinning callback, which is the deadlock above. It now has 300 slow ones.

## Callbacks of over a second

**Cause.** Once a callback had run for a second, everything was written off until it ended, and the next one began that again.

**Fix.** What is written off reaches only one `maxPendingBytes` past the callbacks for each second that one has run. Callbacks of d seconds so leave a backlog of d + 1 times the bound, however many there are. One that waits for its sender still lets it go on.

**Cost.** That sender gets one bound's worth a second, where it had no limit. So that a small bound does not make it crawl, that is at least 32 MiB. If its callbacks move on in between and never catch up, each wait is a second longer than the last. A callback that never returns has no bound, for the reason above.

**Test.** `SendRoomTest.callbacksOfTwoSecondsEachLeaveABoundedBacklog` failed before.
