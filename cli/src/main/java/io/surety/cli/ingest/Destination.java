package io.surety.cli.ingest;

import io.surety.client.ClusterApi;
import io.surety.client.StreamWriter;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import java.math.BigDecimal;
import java.util.concurrent.CompletableFuture;

/** The stream that a load fills. */
public interface Destination {
    CompletableFuture<Verdicts> send(ReadingBatch batch);

    /** Waits until everything sent so far has its verdict. */
    void flush();

    void advanceClock(long nowMs) throws InterruptedException;

    /** Moves the manual clock until each task can make a result that holds this time. */
    void closeWindows(long timeMs) throws InterruptedException;

    static Destination of(StreamWriter writer, ClusterApi api, String stream) {
        return new Destination() {
            @Override
            public CompletableFuture<Verdicts> send(ReadingBatch batch) {
                return writer.send(batch);
            }

            @Override
            public void flush() {
                writer.flush();
            }

            @Override
            public void advanceClock(long nowMs) throws InterruptedException {
                api.advanceClock(stream, nowMs);
            }

            @Override
            public void closeWindows(long timeMs) throws InterruptedException {
                api.post(
                        "/v1/streams/" + stream + "/clock",
                        "application/json",
                        "{\"close\": " + BigDecimal.valueOf(timeMs, 3) + "}");
            }
        };
    }
}
