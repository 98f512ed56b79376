package io.surety.ingest;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.storage.block.RowSet;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rows that came after their slides had closed. Those that are not in the blocks are late. */
final class LateRows extends StoredRows {
    LateRows(PartitionMachine machine, Details details, ReadingBatch batch, int[] rows, IntUnaryOperator requestRow) {
        super(machine, details, batch, rows, requestRow);
    }

    @Override
    @Nullable
    RowSet search(long slide, BitSet keyIds, long arrivalMs) {
        return slide > machine.store().closedThrough() || machine.hasForgotten(slide, arrivalMs)
                ? null
                : machine.store().search(slide, keyIds);
    }

    @Override
    Rest restOf(long slide, long arrivalMs, Receipt.Builder receipt) {
        if (slide > machine.store().closedThrough()) {
            // A fence came before the close, so the slide is a child's.
            return (_, requestRow) -> receipt.handBack(requestRow);
        }
        String detail = details.late(slide, machine.hasForgotten(slide, arrivalMs));
        return (_, requestRow) -> receipt.give(requestRow, Verdict.LATE, detail);
    }
}
