package io.surety.operators.graph;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.NullCodes;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.graph.FlatRows;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.KeyTable;
import io.surety.storage.block.Tiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Turns a block back into readings with whole keys, which can leave its partition. */
public final class BlockReadings {
    private static final int BATCH_ROWS = 1 << 14;

    private BlockReadings() {}

    /** A slide's readings in the block's order, with those columns that a schema names. */
    public static List<ReadingBatch> of(BlockSource source, long slide, StreamSchema wanted) {
        List<String> names = FlatRows.heldColumnsOf(source.schema()).stream()
                .map(Column::name)
                .toList();
        int[] stored = wanted.columns().stream()
                .mapToInt(column -> names.indexOf(column.name()))
                .toArray();
        Block block = source.read(slide);
        List<ReadingBatch> batches = new ArrayList<>();
        int left = block.size();
        for (Tiles tile = block.tiles(); tile.next(); left -= tile.size()) {
            if (batches.isEmpty() || batches.getLast().size() + tile.size() > BATCH_ROWS) {
                batches.add(new ReadingBatch(wanted, Math.min(left, BATCH_ROWS)));
            }
            append(source, tile, stored, batches.getLast());
        }
        return batches;
    }

    /** @param stored for each of the batch's columns, its index in the source's schema, or -1 if that has yet to gain it */
    private static void append(BlockSource source, Tiles tile, int[] stored, ReadingBatch batch) {
        int first = batch.size();
        int rows = tile.size();
        batch.resize(first + rows);
        KeyTable keys = source.keys();
        int[] ids = tile.keyIds();
        for (int column = 0; column < stored.length; column++) {
            int keyPosition = source.schema().keyColumns().indexOf(stored[column]);
            if (stored[column] < 0 && FlatRows.isCoded(batch.schema().columns().get(column))) {
                Arrays.fill(batch.longs(column), first, first + rows, NullCodes.codeOf(NullCodes.NULL));
            } else if (keyPosition < 0) {
                System.arraycopy(tile.values(stored[column]), 0, batch.longs(column), first, rows);
            } else if (batch.schema().columns().get(column).type().kind() == ColumnType.Kind.VARCHAR) {
                String[] texts = batch.strings(column);
                for (int row = 0; row < rows; row++) {
                    texts[first + row] = keys.stringPart(ids[row], keyPosition);
                }
            } else {
                long[] numbers = batch.longs(column);
                for (int row = 0; row < rows; row++) {
                    numbers[first + row] = keys.longPart(ids[row], keyPosition);
                }
            }
        }
    }
}
