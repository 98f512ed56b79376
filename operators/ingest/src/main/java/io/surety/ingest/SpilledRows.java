package io.surety.ingest;

import io.surety.protocol.ReadingBatch;
import io.surety.storage.block.RowSet;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rows whose keys have readings in the spilled part of a held slide. Those that are new to it go through the log again. */
final class SpilledRows extends StoredRows {
    private final IntConsumer unmatched;

    SpilledRows(
            PartitionMachine machine,
            Details details,
            ReadingBatch batch,
            int[] rows,
            IntUnaryOperator requestRow,
            IntConsumer unmatched) {
        super(machine, details, batch, rows, requestRow);
        this.unmatched = unmatched;
    }

    @Override
    @Nullable
    RowSet search(long slide, BitSet keyIds, long arrivalMs) {
        return machine.store().open().pickSpilled(slide, keyIds);
    }

    @Override
    Rest restOf(long slide, long arrivalMs, Receipt.Builder receipt) {
        return (row, _) -> unmatched.accept(row);
    }
}
