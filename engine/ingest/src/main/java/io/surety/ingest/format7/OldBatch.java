package io.surety.ingest.format7;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.protocol.numbered.IdSteps;
import io.surety.storage.block.HashKeyTable;
import java.util.List;

/**
 * A logged batch in its sender's order, with strangers among the rows that have ids.
 *
 * <pre>batch = the slide that its keys are active after, rows, strangers, their row numbers, id steps, columns</pre>
 *
 * Key columns have the strangers alone.
 */
public final class OldBatch {
    private OldBatch() {}

    public static int rowCount(byte[] encoded) {
        ByteReader in = new ByteReader(encoded);
        var _ = in.getSigned();
        return in.getCount(ReadingBatch.MAX_ROWS);
    }

    /** Decodes it, unless the floor has passed that slide, and says whether it did. A stranger's id is ABSENT. */
    public static boolean read(byte[] encoded, long floor, ReadingBatch readings, int[] ids, ReadingBatch strangers) {
        ByteReader in = new ByteReader(encoded);
        long activeAfter = in.getSigned();
        int rows = in.getCount(ReadingBatch.MAX_ROWS);
        long[] strangerRows = new long[in.getCount(rows)];
        if (floor > activeAfter && strangerRows.length < rows) {
            return false;
        }
        strangers.resize(strangerRows.length);
        readings.resize(rows);
        PackedLongs.read(in, strangerRows, 0, strangerRows.length);
        IdSteps.read(in, ids, 0, rows);
        List<Integer> keyColumns = readings.schema().keyColumns();
        for (int column = 0; column < readings.schema().columns().size(); column++) {
            (keyColumns.contains(column) ? strangers : readings).readColumn(in, column);
        }
        readings.readRanks(in);
        for (int stranger = 0; stranger < strangerRows.length; stranger++) {
            int row = (int) strangerRows[stranger];
            ids[row] = HashKeyTable.ABSENT;
            for (int column : keyColumns) {
                readings.copyCell(row, column, strangers, stranger);
            }
        }
        return true;
    }
}
