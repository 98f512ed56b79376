package io.surety.ingest;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.block.HashKeyTable;
import org.jspecify.annotations.Nullable;

/**
 * Reads a batch from a log entry of version 3. Its ids hold unless the floor has passed the slide that it starts with.
 *
 * <pre>batch = that slide, rows, strangers, their row numbers, each id's step from the last, columns</pre>
 *
 * Key columns have the strangers alone.
 */
final class ReleasedBatch {
    private ReleasedBatch() {}

    /** The rows with their keys, or null if the ids no longer hold. */
    static @Nullable ReadingBatch decode(StreamSchema schema, byte[] encoded, HashKeyTable keys, long floor) {
        ByteReader in = new ByteReader(encoded);
        long activeAfter = in.getSigned();
        ReadingBatch readings = new ReadingBatch(schema, 0);
        ReadingBatch strangers = new ReadingBatch(schema, 0);
        readings.resize(in.getCount(ReadingBatch.MAX_ROWS));
        strangers.resize(in.getCount(readings.size()));
        if (floor > activeAfter && strangers.size() < readings.size()) {
            return null;
        }
        long[] strangerRows = new long[strangers.size()];
        long[] steps = new long[readings.size()];
        PackedLongs.read(in, strangerRows, 0, strangerRows.length);
        PackedLongs.read(in, steps, 0, steps.length);
        for (int column = 0; column < schema.columns().size(); column++) {
            (schema.keyColumns().contains(column) ? strangers : readings).readColumn(in, column);
        }
        for (int row = 0, id = -1, stranger = 0; row < steps.length; row++) {
            id += (int) steps[row] + 1;
            if (stranger < strangerRows.length && strangerRows[stranger] == row) {
                for (int column : schema.keyColumns()) {
                    readings.copyCell(row, column, strangers, stranger);
                }
                stranger++;
            } else {
                keys.copyKey(id, readings, row);
            }
        }
        return readings;
    }
}
