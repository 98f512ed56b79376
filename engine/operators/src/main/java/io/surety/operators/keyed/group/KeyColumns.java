package io.surety.operators.keyed.group;

import io.surety.operators.stage.Row;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.storage.block.BlockSource;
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

    /** A new row of {@code width} columns that starts with these. */
    Row newRow(int keyId, int width) {
        Row row = new Row(width);
        for (int i = 0; i < positions.length; i++) {
            if (isText[i]) {
                row.set(i, blocks.keys().stringPart(keyId, positions[i]));
            } else {
                row.set(i, blocks.keys().longPart(keyId, positions[i]));
            }
        }
        return row;
    }
}
