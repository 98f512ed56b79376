package io.surety.cluster.partition;

import io.surety.cluster.services.PartitionHeap;
import io.surety.consensus.MachineHeap;
import io.surety.control.catalog.PartitionEntry;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a partition that is moving to this node, or catching up here, waiting until there is heap for its keys and open
 * readings. One that its group needs may pass the budget, since it may have to close the very seconds that fill the heap.
 */
final class Arrival implements MachineHeap {
    private static final Logger LOG = LoggerFactory.getLogger(Arrival.class);

    /** The leader answers each refusal with a new snapshot. */
    private static final long REFUSAL_DELAY_MS = 5_000;

    private final Links links;
    private final PartitionHeap heap;
    private final PartitionHeap.Account account;
    private final Loop loop;
    private final String groupName;
    private boolean arriving;
    private boolean waiting;

    Arrival(
            Links links,
            PartitionHeap heap,
            PartitionHeap.Account account,
            Loop loop,
            String groupName,
            PartitionEntry entry) {
        this.links = links;
        this.heap = heap;
        this.account = account;
        this.loop = loop;
        this.groupName = groupName;
        update(entry);
    }

    void update(PartitionEntry entry) {
        arriving = entry.placement().filling().contains(links.self());
    }

    @Override
    public long spareBytes(boolean needed) {
        return account.spareToCatchUp(needed);
    }

    @Override
    public boolean reserveFor(byte[] snapshotStart, boolean needed) {
        boolean fits = account.reserve(PartitionMachine.bytesNeededBy(snapshotStart), needed);
        if (!fits) {
            heap.askForSpills(2 * REFUSAL_DELAY_MS);
        }
        return fits;
    }

    @Override
    public void release() {
        account.release();
    }

    @Override
    public long heldBytes() {
        return account.held().bytes();
    }

    @Override
    public void followsHeapOf(long leadersBytes) {
        account.followsHeapOf(leadersBytes);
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
