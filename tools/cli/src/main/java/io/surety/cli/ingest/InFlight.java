package io.surety.cli.ingest;

import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Lets a bounded number of batches await their verdicts, and reports those in order. */
final class InFlight {
    private static final int MAX_PENDING_ROWS = 500_000;
    private static final int MAX_PENDING_BATCHES = 50_000;
    private static final long MOMENT_NANOS = 1_000_000;

    private record Pending(Batch batch, CompletableFuture<Verdicts> verdicts, Consumer<Verdicts> review) {}

    private final Report report;
    private final ArrayDeque<Pending> pending = new ArrayDeque<>();
    private int pendingRows;

    InFlight(Report report) {
        this.report = report;
    }

    /** The review is called on the caller's thread, in this call or a later one. */
    void add(Batch batch, CompletableFuture<Verdicts> verdicts, Consumer<Verdicts> review) throws IOException {
        pending.add(new Pending(batch, verdicts, review));
        pendingRows += batch.size();
        while (pendingRows > MAX_PENDING_ROWS
                || pending.size() > MAX_PENDING_BATCHES
                || (!pending.isEmpty() && pending.getFirst().verdicts().isDone())) {
            reportOldest();
        }
    }

    /** Waits a moment for the oldest batch. Returns whether any is left. */
    boolean reportSome() throws IOException {
        if (!pending.isEmpty()) {
            if (pending.getFirst().verdicts().isDone()) {
                reportOldest();
            } else {
                LockSupport.parkNanos(MOMENT_NANOS);
            }
        }
        return !pending.isEmpty();
    }

    /** Returns once every batch has been reported. */
    void drain() throws IOException {
        while (!pending.isEmpty()) {
            reportOldest();
        }
    }

    private void reportOldest() throws IOException {
        Pending oldest = pending.remove();
        pendingRows -= oldest.batch().size();
        Verdicts verdicts = await(oldest.verdicts());
        oldest.review().accept(verdicts);
        report.add(oldest.batch(), verdicts);
    }

    static Verdicts await(CompletableFuture<Verdicts> verdicts) {
        try {
            return verdicts.join();
        } catch (CompletionException e) {
            // Many batches fail with one exception, and closing a load must not throw the one that ended it.
            throw e.getCause() instanceof SuretyException cause
                    ? new SuretyException(cause.code(), cause.detail())
                    : new CompletionException(e.getCause());
        }
    }
}
