package io.surety.bench.feed;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import java.util.concurrent.CompletableFuture;

/** A way into the plug stream that resends until it has verdicts. Thread-safe. */
public interface Sink extends AutoCloseable {
    StreamSchema schema();

    /** The caller may reuse the batch once this returns. Blocks while too much is unanswered. */
    CompletableFuture<Verdicts> send(ReadingBatch batch) throws InterruptedException;

    /** Abandons what is unanswered. */
    @Override
    void close();
}
