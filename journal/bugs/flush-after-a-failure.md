# `flush` and `close` hid a send that had already failed

**Found by** an independent test of the clients.

**How it showed.** A send failed, and the program closed its writer 3 s later with no exception. 100 of 200 readings counted.

**Cause.** A flush looked only at unanswered batches. [An earlier fix](flush-and-failures.md) left that on purpose, but the manual promises otherwise.

**Fix.** The outbox keeps the first failure that no flush waited for, and the next flush throws it. Keeping it for good was rejected: a program that resends could never flush again.

**Cost.** A program that handled the failure through its future gets it once more. Of several threads on one writer, only the first to flush is told.

**Test.** `OutboxTest.theNextFlushReportsASendThatHadAlreadyFailed`.
