package io.surety.ingest;

import io.surety.consensus.MachineHeap;
import io.surety.consensus.ReplicatedMachine;
import java.util.concurrent.CompletableFuture;

/** Hears of changes to the replicated state, on every replica. */
public interface PartitionListener {
    /** The partition's {@code closedThrough} has grown, and the blocks are in the log. */
    void slidesClosed();

    /** The partition's {@code earlyBlocks} has gained a slide. */
    default void slideClosedEarly() {}

    /** A snapshot has replaced the state, so the key table is new and the block log may have a hole. */
    void restored();

    /** The heap that the replica holds, and the weight of its keys, after an entry, a snapshot or a read. */
    default void resized(long heapBytes, int keys) {}

    /** The heap that its cached blocks may take now. */
    default long mostCachedBytes() {
        return Long.MAX_VALUE;
    }

    /** See {@link ReplicatedMachine#heap}. */
    default MachineHeap heap() {
        return MachineHeap.UNLIMITED;
    }

    /** Whether a snapshot may be taken whose keys and open readings need so much more heap than the replica's own. */
    default CompletableFuture<Boolean> mayGrowBy(long heapBytes) {
        return CompletableFuture.completedFuture(true);
    }

    /** Whether a snapshot that has closed up to a slide may be taken: see {@link ReplicatedMachine#prepareFor}. */
    default CompletableFuture<Boolean> maySkipTo(long slide, String sender) {
        return CompletableFuture.completedFuture(true);
    }
}
