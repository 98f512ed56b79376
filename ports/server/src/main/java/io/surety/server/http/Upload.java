package io.surety.server.http;

import io.surety.api.Waited;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.wire.Frame;
import io.surety.server.request.Arrival;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Summary;
import io.surety.server.watch.MeteredGateway;
import io.surety.text.Chunk;
import io.surety.text.TextReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One request's readings as encoded batches. All are parsed before any is sent, so an unreadable body saves nothing. They
 * are sent a slice at a time, so that the earlier row wins an identity, and only one slice's verdicts are in memory.
 */
final class Upload {
    private static final int MAX_ROWS = 4_000_000;
    private static final int REQUEST_OVERHEAD_BYTES = 1024;
    private static final int RUN_BYTES = 40;

    /** A partition's run with a detail of its own, and its copy among the slice's. */
    private static final int JUDGED_RUN_BYTES = 200;

    private record Batch(int partition, byte[] encoded, int[] sliceRows, long latestMs) {}

    /** Consecutive rows, with at most one batch for each partition. */
    private record Slice(int rows, List<Batch> batches, List<Verdicts.Run> invalid) {}

    private final long streamId;
    private final StreamSchema schema;
    private final Arrival arrival;
    private final @Nullable TicketClocks ticket;
    private final MemoryBudget.Lease lease;
    private final ArrayDeque<Slice> unsent = new ArrayDeque<>();
    private final Summary.Builder summary = new Summary.Builder(Summary.MAX_REJECTIONS);
    private long verdictBytes;
    private long chargedBytes;

    Upload(
            Chunk first,
            TextReader reader,
            StreamRoute route,
            MemoryBudget.Lease lease,
            Arrival arrival,
            @Nullable TicketClocks ticket)
            throws IOException {
        this.streamId = route.id();
        this.schema = route.schema();
        this.arrival = arrival;
        this.ticket = ticket;
        this.lease = lease;
        int rows = 0;
        for (Chunk chunk = first; chunk.rows() > 0; chunk = reader.read(Frame.maxRows(route.schema()))) {
            rows += chunk.rows();
            if (rows > MAX_ROWS) {
                throw new SuretyException(
                        ErrorCode.TOO_LARGE, "a request may hold " + MAX_ROWS + " rows at most; send it in parts");
            }
            unsent.add(new Slice(chunk.rows(), batchesOf(chunk, route), invalidRunsOf(chunk)));
        }
    }

    private List<Batch> batchesOf(Chunk chunk, StreamRoute route) {
        List<Batch> batches = new ArrayList<>();
        for (ReadingBatch.Part part : route.split(chunk.readings())) {
            int[] sliceRows = part.sourceRows();
            for (int i = 0; i < sliceRows.length; i++) {
                sliceRows[i] = chunk.rowOfReading()[sliceRows[i]];
            }
            batches.add(new Batch(
                    part.partition(),
                    part.readings().encode(),
                    sliceRows,
                    part.readings().latestMs()));
            lease.take(batches.getLast().encoded().length
                    + (long) Integer.BYTES * sliceRows.length
                    + REQUEST_OVERHEAD_BYTES);
        }
        return batches;
    }

    /** Rows with one cause share one detail, or a body of nothing but bad rows would fill the heap with them. */
    private List<Verdicts.Run> invalidRunsOf(Chunk chunk) {
        Map<String, String> details = new HashMap<>();
        Verdicts.Builder joined = new Verdicts.Builder();
        for (Verdicts.Run run : chunk.invalid()) {
            joined.add(run.first(), run.verdict(), details.computeIfAbsent(run.detail(), detail -> detail));
        }
        List<Verdicts.Run> runs = joined.build(chunk.rows()).runs();
        lease.take((long) RUN_BYTES * runs.size()
                + details.keySet().stream().mapToInt(String::length).sum());
        return runs;
    }

    CompletableFuture<Summary> save(MeteredGateway gateway, Executor worker) {
        Slice slice = unsent.poll();
        if (slice == null) {
            return CompletableFuture.completedFuture(summary.build());
        }
        List<CompletableFuture<Verdicts>> answers = slice.batches.stream()
                .map(batch -> Failures.attempt(() -> send(batch, gateway)).thenApply(this::charged))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .handleAsync(
                        (_, thrown) -> {
                            if (thrown != null) {
                                throw Failures.explainIngest(thrown);
                            }
                            summarize(slice, answers);
                            return slice;
                        },
                        worker)
                .thenCompose(_ -> slice.invalid.isEmpty()
                        ? save(gateway, worker)
                        : gateway.countRefused(streamId, slice.invalid)
                                .thenComposeAsync(_ -> save(gateway, worker), worker));
    }

    private CompletableFuture<Verdicts> send(Batch batch, MeteredGateway gateway) {
        Waited waited = null;
        if (ticket != null) {
            waited = new Waited.SinceTicket(ticket.of(streamId));
        } else if (batch.latestMs() > arrival.horizonMs(streamId, schema.aheadMs())) {
            waited = new Waited.InNode(arrival.streams(), true);
        }
        return gateway.ingest(streamId, batch.partition(), batch.encoded(), waited);
    }

    private synchronized Verdicts charged(Verdicts judged) {
        verdictBytes += (long) JUDGED_RUN_BYTES * judged.runs().size();
        charge();
        return judged;
    }

    private synchronized void summarize(Slice slice, List<CompletableFuture<Verdicts>> answers) {
        Verdicts.Builder verdicts = new Verdicts.Builder();
        slice.invalid.forEach(run -> verdicts.add(run.first(), run.last(), run.verdict(), run.detail()));
        for (int i = 0; i < answers.size(); i++) {
            verdicts.scatter(answers.get(i).resultNow(), slice.batches.get(i).sliceRows);
        }
        summary.add(verdicts.build(slice.rows));
        charge();
        verdictBytes = 0;
    }

    /** With no room the request fails, to be sent again. One that could never have room goes on, as it is partly saved. */
    private void charge() {
        long more = Math.max(0, verdictBytes + summary.bytes() - chargedBytes);
        try {
            lease.take(more);
        } catch (SuretyException refusal) {
            if (refusal.code().retryable()) {
                throw refusal;
            }
            lease.overdraw(more);
        }
        chargedBytes += more;
    }
}
