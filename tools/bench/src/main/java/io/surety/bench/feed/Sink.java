package io.surety.bench.feed;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import java.util.concurrent.CompletableFuture;

/** A way into a stream that resends until it has verdicts. Thread-safe. */
public interface Sink extends AutoCloseable {
    StreamSchema schema();

    /** Takes a batch of the plug trace, which the caller may reuse once this returns. Blocks while too much is unanswered. */
    CompletableFuture<Verdicts> send(ReadingBatch batch) throws InterruptedException;

    /** The same, given each row's plug. */
    default CompletableFuture<Verdicts> send(ReadingBatch batch, int[] plugs) throws InterruptedException {
        return send(batch);
    }

    /** Abandons what is unanswered. */
    @Override
    void close();
}
