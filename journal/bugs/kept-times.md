# Kept messages could be skipped or deleted unread

**Found by** an independent reading of the code. A test then showed it.

**How it showed.** A reader whose listing was cut short went on with `after=` its last `received_at`, and missed messages. `through=` that time deleted them.

**Cause.** All the messages of a batch had the batch's time.

**Fix.** Batches' times differ by at least a millisecond, so their messages are listed at the microseconds that lead up to it, and a batch holds at most 1,000.
Deleting takes only whole batches, and rounds down. Nothing stored changed. An index in the batch would have needed a second parameter, which today's readers do not send.

**Cost.** `received_at` has up to six decimals. After a deletion within a batch, its first messages are listed again. In a batch of over 1,000 that an earlier release kept, the first still share a time.

**Test.** `KeptMessagesTest.readingOnFromAnyMessageSkipsAndDeletesNoLaterOne` failed before.
