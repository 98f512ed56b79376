package io.surety.operators.keyed.group;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Rows;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.KeyTable;
import java.util.List;

/** The key columns that are grouped by. */
final class KeyColumns {
    private final BlockSource blocks;
    private final int[] positions;
    private final boolean[] isText;

    KeyColumns(BlockSource blocks, List<Integer> keyPositions) {
        this.blocks = blocks;
        positions = keyPositions.stream().mapToInt(Integer::intValue).toArray();
        isText = new boolean[positions.length];
        StreamSchema schema = blocks.schema();
        for (int i = 0; i < positions.length; i++) {
            int column = schema.keyColumns().get(positions[i]);
            isText[i] = schema.columns().get(column).type().kind() == ColumnType.Kind.VARCHAR;
        }
    }

    int count() {
        return positions.length;
    }

    int idLimit() {
        return blocks.keys().idLimit();
    }

    /** These columns of the first {@code count} of some keys. */
    Rows keysOf(int[] ids, int count) {
        KeyTable keys = blocks.keys();
        return Rows.byColumn(count, positions.length, column -> {
            Vector cells = Vector.allocate(isText[column] ? ColumnType.VARCHAR : ColumnType.BIGINT, count);
            for (int i = 0; isText[column] && i < count; i++) {
                cells.texts()[i] = keys.stringPart(ids[i], positions[column]);
            }
            for (int i = 0; !isText[column] && i < count; i++) {
                cells.numbers()[i] = keys.longPart(ids[i], positions[column]);
            }
            return cells;
        });
    }
}
