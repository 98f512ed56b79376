package io.surety.cli.ingest;

import io.surety.client.ClusterApi;
import io.surety.client.StreamWriter;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import java.util.concurrent.CompletableFuture;

/** The stream that a load fills. */
public interface Destination {
    CompletableFuture<Verdicts> send(ReadingBatch batch);

    /** Moves the manual clock, once everything sent so far has its verdict. */
    void advanceClock(long nowMs) throws InterruptedException;

    static Destination of(StreamWriter writer, ClusterApi api, String stream) {
        return new Destination() {
            @Override
            public CompletableFuture<Verdicts> send(ReadingBatch batch) {
                return writer.send(batch);
            }

            @Override
            public void advanceClock(long nowMs) throws InterruptedException {
                writer.flush();
                api.advanceClock(stream, nowMs);
            }
        };
    }
}
