package io.surety.cluster.partition;

import io.surety.dataflow.host.Lacks;
import io.surety.dataflow.load.DiskRation;
import io.surety.ingest.Extract;
import io.surety.ingest.Room;
import io.surety.ingest.replica.Partition;
import io.surety.mesh.Links;
import io.surety.protocol.ReadingBatch;
import io.surety.storage.block.HashKeyTable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Asked before a derived partition takes rows, since it can neither refuse them nor drop their keys once they are logged. */
final class DerivedRoom {
    private final Partition partition;
    private final ClusterContext context;
    private final BooleanSupplier readersAreStopped;
    private final DiskRation ration;
    private final String node;
    private long loggedBytes;

    /** How many keys it may have while nothing here reads them. */
    private long mostKeysUnread = Long.MAX_VALUE;

    /** @param readersAreStopped whether all that reads it at this replica lacks heap */
    DerivedRoom(Links links, Partition partition, ClusterContext context, BooleanSupplier readersAreStopped) {
        this.partition = partition;
        this.context = context;
        this.readersAreStopped = readersAreStopped;
        this.ration = new DiskRation(links);
        this.node = links.self();
    }

    /** What an entry must wait for, or null. Empty seconds need nothing, and let old keys go. */
    @Nullable
    String lackFor(Extract entry) {
        if (entry.batches().isEmpty()) {
            return null;
        }
        int keys = partition.keysInUse();
        // Other replicas may carry the task on, for a fleet that stays about the same.
        mostKeysUnread = readersAreStopped.getAsBoolean() ? Math.min(mostKeysUnread, keys + keys / 8) : Long.MAX_VALUE;
        int rows = entry.batches().stream().mapToInt(ReadingBatch::rowCount).sum();
        String full = keys > mostKeysUnread
                ? node
                : context.hostWithoutRoom(Room.bytesOf(context.stream().schema(), 0, rows));
        if (full != null) {
            return Lacks.HEAP + "the keys of " + context.stream().name() + " need more heap than " + full
                    + " has left for them; give the nodes more memory, add nodes, or delete a task";
        }
        if (!partition.hasIdsFor(entry)) {
            return "room for keys: one partition of " + context.stream().name() + " would have over "
                    + HashKeyTable.MAX_KEYS
                    + " in use; delete the task, and group by fewer values, or first by a column that has more";
        }
        return ration.lackAt(loggedBytes);
    }

    void logged(Extract entry) {
        loggedBytes += entry.batches().stream().mapToLong(batch -> batch.length).sum();
    }

    /** Whether an entry would free keys, as only entries do. */
    boolean canFreeKeys() {
        return Math.min(context.floor(), partition.closedThrough()) > partition.floor();
    }
}
