package io.surety.storage.block;

import io.surety.protocol.StreamSchema;
import io.surety.protocol.keys.KeyedRows;

/**
 * The columns that a block holds besides key and time.
 *
 * @param stored indexes in the schema: the value columns, then the sequence if there is one
 */
record BlockColumns(int timeColumn, int[] stored, int valueCount) {
    static BlockColumns of(StreamSchema schema) {
        return new BlockColumns(
                schema.timeColumn(),
                KeyedRows.columnsOf(schema),
                schema.valueColumns().size());
    }

    boolean sequenced() {
        return stored.length > valueCount;
    }

    long sequenceOf(KeyedRows rows, int row) {
        return sequenced() ? rows.column(valueCount)[row] : 0;
    }

    /** A column's place among the stored ones; the time comes after them. */
    int positionOf(int column) {
        for (int position = 0; position < stored.length; position++) {
            if (stored[position] == column) {
                return position;
            }
        }
        if (column != timeColumn) {
            throw new IllegalArgumentException("a block has no column " + column + "; keys are in the key table");
        }
        return stored.length;
    }

    static long startMs(long slide) {
        return StreamSchema.startMs(slide);
    }
}
