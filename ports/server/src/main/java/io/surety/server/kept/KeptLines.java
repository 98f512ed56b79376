package io.surety.server.kept;

import io.surety.api.KeptBatches;
import io.surety.api.Subscription;
import io.surety.query.Json;
import io.surety.server.request.MemoryBudget;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The kept messages of a span of time as JSON lines, fetched no faster than they are read. */
public final class KeptLines implements Subscription {
    /**
     * A batch's messages get the microseconds that lead up to its own millisecond. So each has a time of its own, and a
     * reader that stops within a batch neither skips nor deletes the rest.
     */
    static final int TIMES_A_BATCH = 1000;

    private static final int PIECE_BYTES = 64 << 10;

    private final KeptBatches cluster;
    private final Executor worker;
    private final MemoryBudget.Lease lease;
    private final long afterUs;
    private final long throughMs;
    private final boolean showForeign;
    private final ArrayDeque<KeptBatches.Batch> fetched = new ArrayDeque<>();
    private long afterMs;
    private boolean closed;

    /** @param throughMs from {@link KeptBatches#newestMs} */
    public KeptLines(
            KeptBatches cluster,
            Executor worker,
            MemoryBudget.Lease lease,
            long afterUs,
            long throughMs,
            boolean showForeign) {
        this.cluster = cluster;
        this.worker = worker;
        this.lease = lease;
        this.afterUs = afterUs;
        this.afterMs = afterUs / 1000;
        this.throughMs = throughMs;
        this.showForeign = showForeign;
    }

    @Override
    public CompletableFuture<byte[]> next() {
        if (!fetched.isEmpty() || afterMs >= throughMs) {
            return CompletableFuture.supplyAsync(this::nextPiece, worker);
        }
        return cluster.read(afterMs, throughMs)
                .thenApplyAsync(
                        batches -> {
                            fetched.addAll(batches);
                            return nextPiece();
                        },
                        worker);
    }

    private byte[] nextPiece() {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        while (lines.size() < PIECE_BYTES && !fetched.isEmpty()) {
            KeptBatches.Batch batch = fetched.remove();
            afterMs = batch.keptAtMs();
            List<KeptMessage> messages = KeptMessage.unpack(batch.content());
            for (int index = 0; index < messages.size(); index++) {
                // A stored batch may be larger than those that are made now.
                long keptAtUs = 1000 * batch.keptAtMs() - Math.min(messages.size() - 1 - index, TIMES_A_BATCH - 1);
                if (keptAtUs > afterUs) {
                    lines.writeBytes(
                            Json.MAPPER.writeValueAsBytes(messages.get(index).document(keptAtUs, showForeign)));
                    lines.write('\n');
                }
            }
        }
        hold(lines.size()
                + fetched.stream().mapToLong(batch -> batch.content().length).sum());
        return lines.toByteArray();
    }

    private synchronized void hold(long bytes) {
        lease.release();
        lease.take(closed ? 0 : bytes);
    }

    @Override
    public synchronized void close() {
        closed = true;
        lease.release();
    }
}
