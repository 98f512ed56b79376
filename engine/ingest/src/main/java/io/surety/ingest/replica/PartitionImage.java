package io.surety.ingest.replica;

import io.surety.ingest.machine.PartitionMachine;
import io.surety.storage.block.Spills;
import java.util.SortedMap;

/**
 * A partition at one moment, for a backup.
 *
 * @param snapshot it stands on the blocks up to {@code closedThrough}, and on the spills
 * @param netLoans by open slide, how much of max_rate it has received, less what it has given
 */
public record PartitionImage(byte[] snapshot, long closedThrough, Spills.Range spills, SortedMap<Long, Long> netLoans) {
    static PartitionImage of(PartitionMachine machine) {
        long closed = machine.store().closedThrough();
        return new PartitionImage(
                machine.state(),
                closed,
                machine.spills().needed(),
                machine.allowances().netLoans().tailMap(closed + 1));
    }
}
