package io.surety.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Batches of refused messages, which the cluster keeps for a day without reading them. Any thread may call it. */
public interface KeptBatches {
    /** Its time is cluster time, and is later than that of the batch before. */
    record Batch(long keptAtMs, byte[] content) {}

    /** Each has its own size and rate, so none can crowd another out. They are stored by position. */
    enum Shelf {
        /** For a stream's messages. */
        READINGS,
        /** The only one whose oldest batches give way to new ones when it is full. */
        PASSING,
        /** For messages that no stream takes, and that may be readings. */
        STRAYS
    }

    /** A shelf, and the mark to which a batch may fill it. */
    record Space(Shelf shelf, long maxBytes) {
        public boolean displacing() {
            return shelf == Shelf.PASSING;
        }
    }

    /** True once the batch is on two machines, and false if there is no room. After a failure it may be kept too. */
    CompletableFuture<Boolean> keep(Space space, byte[] content);

    /** A time that no batch which was kept before this call is later than. */
    CompletableFuture<Long> newestMs();

    /** The first few batches of (afterMs, throughMs], or none if there are no more. It must end at a {@link #newestMs}. */
    CompletableFuture<List<Batch>> read(long afterMs, long throughMs);

    /** Deletes the batches that are kept now, up to a time. */
    CompletableFuture<Void> discard(long throughMs);
}
