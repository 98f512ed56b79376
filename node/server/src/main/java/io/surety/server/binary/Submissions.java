package io.surety.server.binary;

import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.keys.Answer;
import io.surety.protocol.keys.NumberedBatch;
import io.surety.protocol.keys.Run;
import io.surety.protocol.wire.Message;
import io.surety.server.request.Arrival;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Standing;
import io.surety.server.request.Throttle;
import io.surety.server.request.Throttles;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One connection's batches, each of which goes to the node at its turn at the stream's throttle. Used on its loop. */
final class Submissions {
    // What a batch counts for at the throttle, which is in bytes of text that would cost as much.
    private static final int BATCH_BYTES = 1024;
    private static final int ROW_BYTES = 4;

    private final Gateway gateway;
    private final Throttles throttles;
    private final Map<Throttle.Turn, CompletableFuture<Boolean>> waiting = new HashMap<>();

    Submissions(Gateway gateway, Throttles throttles) {
        this.gateway = gateway;
        this.throttles = throttles;
    }

    CompletableFuture<Answer> submit(Message.Ingest ingest, Executor loop) {
        Throttle throttle = throttles.of(ingest.streamId());
        try {
            long bytes = BATCH_BYTES + (long) ROW_BYTES * ReadingBatch.rowCount(ingest.batch());
            Arrival arrival = throttle.isOpen() ? null : Arrival.now(gateway);
            StreamsView.Stream stream = arrival == null ? null : find(arrival.streams(), ingest.streamId());
            return arrival == null || stream == null
                    ? send(ingest, throttle.take(bytes))
                    : await(ingest, throttle, bytes, arrival, stream, loop);
        } catch (MalformedBytesException malformed) {
            // Its partition will say what is wrong.
            return send(ingest, throttle.take(BATCH_BYTES));
        }
    }

    /** Drops the batches that still wait, since their sender has gone. */
    void cancel() {
        waiting.values().forEach(granted -> granted.complete(false));
    }

    private CompletableFuture<Answer> await(
            Message.Ingest ingest,
            Throttle throttle,
            long bytes,
            Arrival arrival,
            StreamsView.Stream stream,
            Executor loop) {
        StreamSchema schema = stream.definition().schema();
        long latestMs = latestMs(NumberedBatch.decode(ingest.batch()), schema);
        CompletableFuture<Boolean> granted = new CompletableFuture<>();
        Throttle.Turn turn = throttle.await(
                bytes, ingest.batch().length, Standing.of(arrival.streams(), stream, latestMs), granted::complete);
        waiting.put(turn, granted);
        return granted.thenComposeAsync(
                mayGo -> {
                    waiting.remove(turn);
                    if (mayGo && !(arrival.heldUp() && latestMs > arrival.horizonMs(stream.id(), schema.aheadMs()))) {
                        return send(ingest, turn);
                    }
                    turn.leave();
                    throw MemoryBudget.exhausted();
                },
                loop);
    }

    private CompletableFuture<Answer> send(Message.Ingest ingest, Throttle.Turn turn) {
        return Failures.attempt(() -> gateway.submit(ingest.streamId(), ingest.partition(), ingest.batch()))
                .whenComplete((_, thrown) -> {
                    if (thrown == null) {
                        turn.finish();
                    } else {
                        turn.leave();
                    }
                });
    }

    private static StreamsView.@Nullable Stream find(StreamsView view, long id) {
        return view.streams().stream()
                .filter(stream -> stream.id() == id)
                .findFirst()
                .orElse(null);
    }

    /** To the second, for rows that go by their keys' ids. */
    private static long latestMs(NumberedBatch batch, StreamSchema schema) {
        long latestMs = Arrival.latestMs(ReadingBatch.decode(schema, batch.strangers()));
        for (Run run : batch.runs()) {
            latestMs = Math.max(latestMs, run.slide() * 1000 - 1);
        }
        return latestMs;
    }
}
