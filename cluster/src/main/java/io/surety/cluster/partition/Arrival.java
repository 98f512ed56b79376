package io.surety.cluster.partition;

import io.surety.cluster.services.PartitionHeap;
import io.surety.control.catalog.PartitionEntry;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a partition that is moving to this node waiting until there is heap for its keys and open readings. A replica that
 * has a vote waits only while its group can do without it, since it may be needed to close the very seconds that fill the heap.
 */
final class Arrival {
    private static final Logger LOG = LoggerFactory.getLogger(Arrival.class);

    /** The leader answers each refusal with a new snapshot. */
    private static final long REFUSAL_DELAY_MS = 5_000;

    private final Links links;
    private final PartitionHeap heap;
    private final Loop loop;
    private final String groupName;
    private boolean arriving;
    private boolean waiting;

    Arrival(Links links, PartitionHeap heap, Loop loop, String groupName, PartitionEntry entry) {
        this.links = links;
        this.heap = heap;
        this.loop = loop;
        this.groupName = groupName;
        update(entry);
    }

    void update(PartitionEntry entry) {
        arriving = entry.placement().learners().contains(links.self());
    }

    /** For a replica that has a vote. Safe on any loop. */
    boolean wouldOverdraw(PartitionHeap.Account account, long bytes) {
        boolean overdrawn = account.isOverdrawnAt(bytes);
        if (overdrawn) {
            heap.askForSpills(2 * REFUSAL_DELAY_MS);
        }
        return overdrawn;
    }

    /** Tasks make way, as they do for readings that are sent. */
    CompletableFuture<Boolean> mayTake(long bytes) {
        boolean waited = waiting;
        waiting = arriving && !links.platform().heap().admits(bytes, Integer.MAX_VALUE);
        if (waiting) {
            heap.askForSpills(2 * REFUSAL_DELAY_MS);
        }
        if (waiting && !waited) {
            LOG.warn(
                    "{} cannot move here until there are {} MiB of heap for its keys and open readings; wait for seconds to close, or give this node more memory",
                    groupName,
                    Math.ceilDiv(bytes, 1 << 20));
        }
        return waiting ? Async.after(loop, REFUSAL_DELAY_MS, false) : CompletableFuture.completedFuture(true);
    }
}
