package io.surety.cli.ingest;

import io.surety.client.ClusterApi;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import io.surety.query.Json;
import java.math.BigDecimal;
import java.util.concurrent.CompletableFuture;

/** The stream that a load fills. */
public interface Destination {
    CompletableFuture<Verdicts> send(ReadingBatch batch);

    /** Waits until everything sent so far has its verdict. */
    void flush();

    void advanceClock(long nowMs) throws InterruptedException;

    /** Moves the manual clock until each task can make a result that holds this time. Returns the time that this takes. */
    long closeWindows(long timeMs) throws InterruptedException;

    /** The lateness that the stream is declared with by now. */
    long latenessMs();

    static Destination of(SuretyClient client, StreamWriter writer, ClusterApi api, String stream) {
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
            public long latenessMs() {
                try (StreamWriter fresh = client.writer(stream)) {
                    return fresh.schema().latenessMs();
                }
            }

            @Override
            public long closeWindows(long timeMs) throws InterruptedException {
                String reply = api.post(
                        "/v1/streams/" + stream + "/clock",
                        "application/json",
                        "{\"close\": " + BigDecimal.valueOf(timeMs, 3) + "}");
                return Json.MAPPER.readTree(reply).get("window_end").asLong() * 1000
                        + writer.schema().latenessMs();
            }
        };
    }
}
