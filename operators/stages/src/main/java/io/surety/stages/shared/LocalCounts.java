package io.surety.stages.shared;

import io.surety.storage.Span;
import java.util.concurrent.CompletableFuture;

/** The counts of a partition's replica on this node, which an operator reaches without the main loop. Any loop may call. */
public interface LocalCounts {
    /** Refuses if the replica has not closed the next slide within the patience. Waiting for its turn does not count. */
    CompletableFuture<Span> counts(PartitionCalls.CountsRequest request, long patienceMs);
}
