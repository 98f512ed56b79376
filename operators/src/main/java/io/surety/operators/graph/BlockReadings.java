package io.surety.operators.graph;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.KeyTable;
import io.surety.storage.block.Tiles;
import java.util.ArrayList;
import java.util.List;

/** Turns a block back into readings with whole keys, which can leave its partition. */
public final class BlockReadings {
    private static final int BATCH_ROWS = 1 << 14;

    private BlockReadings() {}

    /** A slide's readings in the block's order, with those columns that a schema names. */
    public static List<ReadingBatch> of(BlockSource source, long slide, StreamSchema wanted) {
        List<String> names =
                source.schema().columns().stream().map(Column::name).toList();
        List<ReadingBatch> batches = new ArrayList<>();
        for (Tiles tile = source.read(slide).tiles(); tile.next(); ) {
            for (int from = 0, rows; from < tile.size(); from += rows) {
                if (batches.isEmpty() || batches.getLast().size() == BATCH_ROWS) {
                    batches.add(new ReadingBatch(wanted, 0));
                }
                ReadingBatch batch = batches.getLast();
                int at = batch.size();
                rows = Math.min(BATCH_ROWS - at, tile.size() - from);
                batch.resize(at + rows);
                for (int column = 0; column < wanted.columns().size(); column++) {
                    int stored = names.indexOf(wanted.columns().get(column).name());
                    int keyPosition = source.schema().keyColumns().indexOf(stored);
                    if (keyPosition < 0) {
                        System.arraycopy(tile.values(stored), from, batch.longs(column), at, rows);
                    } else {
                        copyKeys(source.keys(), keyPosition, tile.keyIds(), from, batch, column, at);
                    }
                }
            }
        }
        return batches;
    }

    /** Into the batch's rows from {@code at} on. */
    private static void copyKeys(
            KeyTable keys, int keyPosition, int[] ids, int from, ReadingBatch batch, int column, int at) {
        if (batch.schema().columns().get(column).type().kind() == ColumnType.Kind.VARCHAR) {
            for (int row = at; row < batch.size(); row++) {
                batch.strings(column)[row] = keys.stringPart(ids[from + row - at], keyPosition);
            }
        } else {
            long[] values = batch.longs(column);
            for (int row = at; row < batch.size(); row++) {
                values[row] = keys.longPart(ids[from + row - at], keyPosition);
            }
        }
    }
}
