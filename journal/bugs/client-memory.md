# The Java client held six times its bound, and hung when its reader ran out of heap

**Found by** an independent test of the Java client.

**How it showed.** In an outage, a writer with one reading in each send held 841 MiB before `send` blocked, under a `maxPendingBytes` of 128 MiB. And when a 100 MB result met a subscriber with 128 MB of heap, `next` waited for ever.

**Cause.** The bound counted rows, at the size of their numbers and 64 bytes for a text. It left out each send's future and verdicts, which are six times a small row, the unfilled half of arrays that double,
the encoded copy of a batch in flight, and the true length of texts. The subscriber's thread caught exceptions but not errors, and died without telling anyone.

**Fix** (`27302594`). Each merged batch knows what it holds, and the writer sums those. The reader ends the subscription on any error. The thread that completes futures had the same gap, and now fails the batch, so `flush` cannot wait for it for ever.

**Other waits that were read for a deadline.** Opening a writer has 10 s. Connecting, TLS and reading on the binary port end with the pings' silence. `send` and `flush` end with `giveUpAfter`, for each batch in turn.
A subscriber's connection has time-outs to connect and to read. For `ClusterApi`, see [a node that goes silent in mid-reply](silent-mid-reply.md).

**Tests.** `StreamWriterTest.smallSendsAreChargedForTheirFuturesToo`, and `ResultSequenceTest.aReaderThatRunsOutOfHeapEndsTheSubscription`, which throws the error in place of filling a heap. The failure of the completing thread has no test.

**Cost.** At the same setting, fewer readings may be pending: about 450,000 one-reading sends, where it was 3.7 million. Large sends lose less, by their spare room and encoded copies.
