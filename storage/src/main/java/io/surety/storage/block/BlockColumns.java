package io.surety.storage.block;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.stream.IntStream;

/**
 * The columns that a block holds besides key and time.
 *
 * @param stored indexes in the schema: the value columns, then the sequence if there is one
 */
record BlockColumns(int timeColumn, int[] stored, int valueCount) {
    static BlockColumns of(StreamSchema schema) {
        int[] stored = IntStream.concat(
                        schema.valueColumns().stream().mapToInt(Integer::intValue),
                        IntStream.of(schema.sequenceColumn()).filter(column -> column >= 0))
                .toArray();
        return new BlockColumns(
                schema.timeColumn(), stored, schema.valueColumns().size());
    }

    /** With the time. */
    int count() {
        return stored.length + 1;
    }

    int timePosition() {
        return stored.length;
    }

    /** A batch's columns by position. */
    long[][] arraysOf(ReadingBatch batch) {
        long[][] arrays = new long[count()][];
        for (int position = 0; position < stored.length; position++) {
            arrays[position] = batch.longs(stored[position]);
        }
        arrays[stored.length] = batch.longs(timeColumn);
        return arrays;
    }

    int millisecondOf(ReadingBatch batch, int row) {
        return Math.floorMod(batch.longs(timeColumn)[row], 1000);
    }

    boolean sequenced() {
        return stored.length > valueCount;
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
        return (slide - 1) * 1000;
    }
}
