package io.surety.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.surety.api.KeptBatches;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Kept batches in memory, the first at 1 ms. */
final class FakeKept implements KeptBatches {
    private final List<Batch> batches = new CopyOnWriteArrayList<>();
    private final AtomicLong newestMs = new AtomicLong();
    volatile Function<Space, CompletableFuture<Boolean>> hasRoom = _ -> completedFuture(true);

    @Override
    public CompletableFuture<Boolean> keep(Space space, byte[] content) {
        return hasRoom.apply(space)
                .thenApply(room -> room && batches.add(new Batch(newestMs.incrementAndGet(), content)));
    }

    @Override
    public CompletableFuture<Long> newestMs() {
        return completedFuture(newestMs.get());
    }

    @Override
    public CompletableFuture<List<Batch>> read(long afterMs, long throughMs) {
        return completedFuture(batches.stream()
                .filter(batch -> batch.keptAtMs() > afterMs && batch.keptAtMs() <= throughMs)
                .limit(2)
                .toList());
    }

    @Override
    public CompletableFuture<Void> discard(long throughMs) {
        batches.removeIf(batch -> batch.keptAtMs() <= throughMs);
        return completedFuture(null);
    }
}
