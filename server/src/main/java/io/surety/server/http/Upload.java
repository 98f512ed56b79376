package io.surety.server.http;

import io.surety.cluster.api.Gateway;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.wire.Frame;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import io.surety.server.text.Chunk;
import io.surety.server.text.TextReader;
import io.surety.server.watch.MeteredGateway;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One request's readings as encoded batches. All are parsed before any is sent, so an unreadable body saves nothing. */
final class Upload {
    private static final int MAX_ROWS = 4_000_000;
    private static final int REQUEST_OVERHEAD_BYTES = 1024;
    private static final int INVALID_ROW_BYTES = 28;

    private record Batch(int partition, byte[] encoded, int[] requestRows) {}

    private final long streamId;
    private final List<Batch> batches = new ArrayList<>();
    private final Verdicts.Builder verdicts = new Verdicts.Builder();
    private int rows;
    private int invalidRows;
    private String invalidDetail = "";

    Upload(Chunk first, TextReader reader, StreamRoute route, MemoryBudget.Lease lease) throws IOException {
        streamId = route.id();
        int chunkRows = Frame.maxRows(route.schema());
        for (Chunk chunk = first; chunk.rows() > 0; chunk = reader.read(chunkRows)) {
            if (rows + chunk.rows() > MAX_ROWS) {
                throw new SuretyException(
                        ErrorCode.TOO_LARGE, "a request may hold " + MAX_ROWS + " rows at most; send it in parts");
            }
            addInvalid(chunk.invalid(), lease);
            invalidRows += chunk.invalid().size();
            invalidDetail = chunk.invalid().isEmpty()
                    ? invalidDetail
                    : chunk.invalid().getFirst().detail();
            for (ReadingBatch.Part part : route.split(chunk.readings())) {
                int[] requestRows = part.sourceRows();
                for (int i = 0; i < requestRows.length; i++) {
                    requestRows[i] = rows + chunk.rowOfReading()[requestRows[i]];
                }
                batches.add(new Batch(part.partition(), part.readings().encode(), requestRows));
                lease.take(batches.getLast().encoded().length
                        + (long) Integer.BYTES * requestRows.length
                        + REQUEST_OVERHEAD_BYTES);
            }
            rows += chunk.rows();
        }
    }

    /** Sends to all partitions at once, but each one's batches in turn, so that the earlier row wins an identity. */
    CompletableFuture<Verdicts> save(MeteredGateway gateway, Executor worker) {
        Map<Integer, CompletableFuture<Verdicts>> lastOfPartition = new HashMap<>();
        List<CompletableFuture<Verdicts>> answers = new ArrayList<>();
        for (Batch batch : batches) {
            answers.add(lastOfPartition.compute(
                    batch.partition(),
                    (_, previous) ->
                            previous == null ? send(gateway, batch) : previous.thenCompose(_ -> send(gateway, batch))));
        }
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .handleAsync(
                        (_, thrown) -> {
                            if (thrown != null) {
                                throw Failures.explainIngest(thrown);
                            }
                            for (int i = 0; i < batches.size(); i++) {
                                verdicts.scatter(
                                        answers.get(i).join(), batches.get(i).requestRows());
                            }
                            if (invalidRows > 0) {
                                gateway.countInvalid(
                                        streamId,
                                        List.of(new Verdicts.Run(0, invalidRows - 1, Verdict.INVALID, invalidDetail)));
                            }
                            return verdicts.build(rows);
                        },
                        worker);
    }

    private CompletableFuture<Verdicts> send(Gateway gateway, Batch batch) {
        return Failures.attempt(() -> gateway.ingest(streamId, batch.partition(), batch.encoded()));
    }

    /** Rows with one cause share one detail, or a body of nothing but bad rows would fill the heap with them. */
    private void addInvalid(List<Verdicts.Run> invalid, MemoryBudget.Lease lease) {
        Map<String, String> details = new HashMap<>();
        for (Verdicts.Run run : invalid) {
            verdicts.add(rows + run.first(), run.verdict(), details.computeIfAbsent(run.detail(), detail -> detail));
        }
        lease.take((long) INVALID_ROW_BYTES * invalid.size()
                + details.keySet().stream().mapToInt(String::length).sum());
    }
}
