package io.surety.storage.block;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The columns that a block holds besides key and time.
 *
 * @param stored indexes in the schema: the value columns, then the sequence if there is one
 * @param required how many of the schema's columns cannot be null
 * @param nullables how many can, which are the last of the values. Their null is 0, and bytes that lack them read as that.
 */
record BlockColumns(int timeColumn, int[] stored, int valueCount, int required, int nullables) {
    static BlockColumns of(StreamSchema schema) {
        int[] stored = IntStream.concat(
                        schema.valueColumns().stream().mapToInt(Integer::intValue),
                        IntStream.of(schema.sequenceColumn()).filter(column -> column >= 0))
                .toArray();
        return new BlockColumns(
                schema.timeColumn(),
                stored,
                schema.valueColumns().size(),
                schema.requiredColumns(),
                schema.nullableColumns().size());
    }

    /** What every block of the stream has, whenever it was sealed. */
    BlockColumns withoutNullables() {
        return nullables == 0
                ? this
                : new BlockColumns(
                        timeColumn,
                        IntStream.of(stored).filter(column -> column < required).toArray(),
                        firstNullable(),
                        required,
                        0);
    }

    /** As a position. */
    int firstNullable() {
        return valueCount - nullables;
    }

    /** Of the column that is written in some turn, if the first {@code positions} are. Those that can be null go last. */
    int positionAt(int turn, int positions) {
        int others = positions - nullables;
        return turn >= others ? firstNullable() + turn - others : turn + (turn < firstNullable() ? 0 : nullables);
    }

    /** Where one of its positions is once more columns have been appended. */
    int positionIn(BlockColumns wider, int position) {
        return position < valueCount ? position : position + wider.valueCount - valueCount;
    }

    /** Whether a row repeats a reading's values, which are given by position. Either may have columns that the other lacks. */
    Verdict compareValues(IntToLongFunction saved, ReadingBatch batch, int row) {
        for (int position = 0; position < firstNullable(); position++) {
            if (saved.applyAsLong(position) != batch.longs(stored[position])[row]) {
                return Verdict.CONFLICT;
            }
        }
        int sent = batch.schema().nullableColumns().size();
        for (int index = 0; index < Math.max(sent, nullables); index++) {
            if ((index < nullables ? saved.applyAsLong(firstNullable() + index) : 0)
                    != (index < sent ? batch.longs(required + index)[row] : 0)) {
                return Verdict.CONFLICT;
            }
        }
        return Verdict.DUPLICATE;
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
