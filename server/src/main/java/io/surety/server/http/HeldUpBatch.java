package io.surety.server.http;

import io.surety.api.StreamsView;
import io.surety.protocol.FutureDetails;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.server.request.Arrival;
import io.surety.server.watch.MeteredGateway;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A batch of a large request that has waited, with rows that may have been ahead at its {@link Arrival}. Such a request
 * waits for its own earlier rows at every attempt, so it is sent back only for a doubt that a resend will not have.
 */
record HeldUpBatch(Arrival arrival, long streamId, int partition, ReadingBatch readings) {
    CompletableFuture<Verdicts> save(MeteredGateway gateway) {
        long clockMs = arrival.streams().clockMs(streamId);
        boolean wallClock = arrival.streams().streams().stream()
                .anyMatch(
                        stream -> stream.id() == streamId && stream.definition().wallClock());
        if (wallClock
                && clockMs != StreamsView.UNKNOWN_CLOCK
                && clockMs + readings.schema().aheadMs() >= gateway.streams().savedByEarlierTermsUpToMs(streamId)) {
            requireNoDoubtUpTo(clockMs);
            return refuseAheadOf(clockMs, gateway);
        }
        // A node's view of a manual clock can be old, and a longer ahead may have saved a row. Only the partition can
        // tell.
        requireNoDoubtUpTo(gateway.streams().clockMs(streamId));
        return gateway.ingest(streamId, partition, readings.encode());
    }

    private void requireNoDoubtUpTo(long clockMs) {
        long aheadMs = readings.schema().aheadMs();
        long horizonMs = arrival.horizonMs(streamId, aheadMs);
        if (Arrays.stream(times(), 0, readings.size())
                .anyMatch(timeMs -> timeMs > horizonMs && timeMs <= clockMs + aheadMs)) {
            throw Arrival.sendAgain();
        }
    }

    private CompletableFuture<Verdicts> refuseAheadOf(long clockMs, MeteredGateway gateway) {
        StreamSchema schema = readings.schema();
        long[] times = times();
        long horizonMs = clockMs + schema.aheadMs();
        FutureDetails details = new FutureDetails(
                schema,
                "too far past the stream's clock, which showed " + Instant.ofEpochMilli(clockMs) + " when it arrived");
        Verdicts.Builder verdicts = new Verdicts.Builder();
        IntStream.range(0, readings.size())
                .filter(row -> times[row] > horizonMs)
                .forEach(row -> verdicts.add(row, Verdict.FUTURE, details.of(times[row])));
        Verdicts ahead = verdicts.build(readings.size());
        int[] rest = IntStream.range(0, readings.size())
                .filter(row -> times[row] <= horizonMs)
                .toArray();
        // Sent even if it is empty, so that a node that may not serve gives no verdict.
        return gateway.ingest(streamId, partition, readings.select(rest).encode())
                .thenCompose(judged -> gateway.countRefused(streamId, ahead.runs())
                        .thenApply(_ -> verdicts.scatter(judged, rest).build(readings.size())));
    }

    private long[] times() {
        return readings.longs(readings.schema().timeColumn());
    }
}
