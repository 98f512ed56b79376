# `flush` hid a failed send

**Found by** an independent test of the Java client under faults.

**How it showed.** A send with a row an hour ahead was resent while its leader was paused. Its future failed as `unavailable`, rightly, since the first attempt might still save the row.
But `flush` and `close`, which were waiting for it, returned normally. A program that relies on those took rows with no verdict for saved.

**Cause.** `flush` waits for batches and not for sends. A batch that failed some of its sends and completed the others counted as a success.

**Fix** (`27302594`). `MergedBatch.answered` fails if the batch made any send fail, after the other sends have their verdicts.

**Test.** `StreamWriterTest.flushReportsASendThatFailedAsDoubtful`.

**Left as it is.** A send that had failed before `flush` was called is not reported again. Its future is the only place for that: otherwise a program that had handled the failure, and resent, could not close its writer cleanly.

**Cost.** None.

## A send that failed in an earlier batch

**Found by** an independent test of the Java client and the Kafka source.

**How it showed.** A send spanned two partitions. One gave up, the program called `close`, and the other was answered. The send's future failed during the call, which returned normally.

**Cause.** A send keeps its failure until all its batches have ended, and the last batch knew only of the failures that it had caused itself.

**Fix.** A batch asks its sends whether they have failed, and keeps no record of its own.

**Left as it is.** A partition that gives up on its oldest batch fails the later ones with it.

**Test.** `OutboxTest.aFlushReportsAPendingSendOfWhichAnEarlierBatchHasFailed`.

**Cost.** One more pass over a batch's sends.
