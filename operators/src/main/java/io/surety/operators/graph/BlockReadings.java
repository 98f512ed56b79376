package io.surety.operators.graph;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Turns a block back into readings with whole keys, which can leave its partition. */
public final class BlockReadings {
    private static final int BATCH_ROWS = 1 << 14;

    private BlockReadings() {}

    /** A slide's readings in the block's order, with those columns that a schema names. */
    public static List<ReadingBatch> of(BlockSource source, long slide, StreamSchema wanted) {
        List<String> names =
                source.schema().columns().stream().map(Column::name).toList();
        Block block = source.read(slide);
        List<ReadingBatch> batches = new ArrayList<>();
        for (int from = 0; from < block.size(); from += BATCH_ROWS) {
            int rows = Math.min(BATCH_ROWS, block.size() - from);
            ReadingBatch batch = new ReadingBatch(wanted, rows);
            batch.resize(rows);
            for (int column = 0; column < wanted.columns().size(); column++) {
                int stored = names.indexOf(wanted.columns().get(column).name());
                int keyPosition = source.schema().keyColumns().indexOf(stored);
                if (keyPosition < 0) {
                    System.arraycopy(block.column(stored), from, batch.longs(column), 0, rows);
                } else {
                    copyKeys(source.keys(), keyPosition, block.keyIds(), from, batch, column);
                }
            }
            batches.add(batch);
        }
        return batches;
    }

    private static void copyKeys(KeyTable keys, int keyPosition, int[] ids, int from, ReadingBatch batch, int column) {
        if (batch.schema().columns().get(column).type().kind() == ColumnType.Kind.VARCHAR) {
            Arrays.setAll(batch.strings(column), row -> keys.stringPart(ids[from + row], keyPosition));
        } else {
            long[] values = batch.longs(column);
            for (int row = 0; row < batch.size(); row++) {
                values[row] = keys.longPart(ids[from + row], keyPosition);
            }
        }
    }
}
