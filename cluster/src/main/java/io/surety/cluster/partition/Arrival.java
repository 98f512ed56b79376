package io.surety.cluster.partition;

import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.Links;
import io.surety.platform.Loop;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a partition that is moving to this node waiting until there is heap for its keys and open readings. A replica that
 * has a vote takes any snapshot, since its group may need it to close the very seconds that fill the heap.
 */
final class Arrival {
    /** The leader answers each refusal with a new snapshot. */
    private static final long REFUSAL_DELAY_MS = 5_000;

    private final Links links;
    private final Loop loop;
    private boolean arriving;
    private long lackedBytes;

    Arrival(Links links, Loop loop, PartitionEntry entry) {
        this.links = links;
        this.loop = loop;
        update(entry);
    }

    void update(PartitionEntry entry) {
        arriving = entry.placement().learners().contains(links.self());
    }

    /** Tasks make way, as they do for readings that are sent. */
    CompletableFuture<Boolean> mayTake(long bytes) {
        lackedBytes = !arriving || links.platform().heap().admits(bytes, Integer.MAX_VALUE) ? 0 : bytes;
        return lackedBytes == 0 ? CompletableFuture.completedFuture(true) : Async.after(loop, REFUSAL_DELAY_MS, false);
    }

    @Nullable
    String waitingFor(String groupName) {
        return arriving && lackedBytes > 0
                ? groupName + ": " + Math.ceilDiv(lackedBytes, 1 << 20)
                        + " MiB of heap for its keys and open readings; wait for seconds to close, or give this node more memory"
                : null;
    }
}
