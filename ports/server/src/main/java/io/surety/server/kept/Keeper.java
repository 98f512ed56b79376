package io.surety.server.kept;

import io.surety.api.Gateway;
import io.surety.api.KeptBatches;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Gathers one space's refused messages from all connections, and has the cluster keep one batch at a time. Thread-safe. */
final class Keeper {
    private static final int MAX_WAITING_BYTES = 8 << 20;
    private static final int MESSAGE_OVERHEAD_BYTES = 256;
    private static final int BATCH_BYTES = 512 << 10;
    private static final long INTERVAL_MS = 30;
    private static final long RETRY_MS = 100;

    /** Short, since a client's later messages are acknowledged only after this one. */
    private static final long PATIENCE_NS = Duration.ofSeconds(3).toNanos();

    private record Waiting(
            KeptMessage message, MemoryBudget.Lease lease, long deadlineNs, CompletableFuture<Boolean> kept) {}

    private final KeptBatches cluster;
    private final KeptBatches.Space space;
    private final ScheduledExecutorService loop;
    private final MemoryBudget budget;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private boolean sending;

    Keeper(Gateway gateway, KeptBatches.Space space, ScheduledExecutorService loop) {
        this.cluster = gateway.kept();
        this.space = space;
        this.loop = loop;
        this.budget = new MemoryBudget(gateway.heap(), MAX_WAITING_BYTES);
    }

    /** True once the message is on two machines, and false if there is no room. After a failure it may be kept or not. */
    synchronized CompletableFuture<Boolean> keep(KeptMessage message) {
        MemoryBudget.Lease lease = budget.lease();
        if (!lease.tryTake((long) MESSAGE_OVERHEAD_BYTES + message.bytes())) {
            return CompletableFuture.failedFuture(
                    new SuretyException(ErrorCode.OVERLOADED, "refused messages come faster than they can be kept"));
        }
        waiting.add(new Waiting(message, lease, System.nanoTime() + PATIENCE_NS, new CompletableFuture<>()));
        if (!sending) {
            sending = true;
            loop.execute(this::sendNext);
        }
        return waiting.getLast().kept;
    }

    private synchronized List<Waiting> takeBatch() {
        List<Waiting> batch = new ArrayList<>();
        for (long bytes = 0;
                bytes < BATCH_BYTES && batch.size() < KeptLines.TIMES_A_BATCH && !waiting.isEmpty();
                bytes += batch.getLast().message.bytes()) {
            batch.add(waiting.remove());
        }
        sending = !batch.isEmpty();
        return batch;
    }

    private void sendNext() {
        List<Waiting> batch = takeBatch();
        if (!batch.isEmpty()) {
            send(batch, KeptMessage.pack(batch.stream().map(Waiting::message).toList()));
        }
    }

    private void send(List<Waiting> batch, byte[] packed) {
        long startNs = System.nanoTime();
        var _ = Failures.attempt(() -> cluster.keep(space, packed))
                .whenCompleteAsync(
                        (kept, thrown) -> {
                            if (thrown != null && System.nanoTime() - batch.getFirst().deadlineNs < 0) {
                                var _ = loop.schedule(() -> send(batch, packed), RETRY_MS, TimeUnit.MILLISECONDS);
                                return;
                            }
                            if (thrown == null) {
                                finish(batch, each -> each.complete(kept));
                            } else {
                                SuretyException failure = Failures.explain(thrown);
                                finish(batch, each -> each.completeExceptionally(failure));
                            }
                            long tookMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
                            var _ = loop.schedule(this::sendNext, INTERVAL_MS - tookMs, TimeUnit.MILLISECONDS);
                        },
                        loop);
    }

    private static void finish(List<Waiting> batch, Consumer<CompletableFuture<Boolean>> outcome) {
        for (Waiting message : batch) {
            message.lease.release();
            outcome.accept(message.kept);
        }
    }
}
