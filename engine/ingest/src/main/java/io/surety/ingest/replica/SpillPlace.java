package io.surety.ingest.replica;

import io.surety.storage.SlideLog;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where a replica keeps the held readings that outgrow its heap, and finds other copies. Called on the partition's loop. */
public interface SpillPlace {
    /** Most partitions never ask for it. */
    SlideLog log();

    /** Whether a backup may have yet to copy spills that the partition no longer needs. */
    default boolean isPinned() {
        return false;
    }

    /** Calls {@link Partition#supplySpills} at the other replicas, from a given one on, until one answers. */
    CompletableFuture<byte[]> ask(@Nullable String first, byte[] request);
}
