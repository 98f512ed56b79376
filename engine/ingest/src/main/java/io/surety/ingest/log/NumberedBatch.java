package io.surety.ingest.log;

import io.surety.ingest.Formats;
import io.surety.ingest.format7.OldBatch;
import io.surety.kernels.IntKernels;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.numbered.NumberedFormat;
import io.surety.storage.block.HashKeyTable;
import java.util.Arrays;

/**
 * A decoded batch: first the rows that came with ids, by second and then by id, and then the strangers, which came with
 * keys. An {@link OldBatch} has them in any order. One object serves batch after batch.
 */
public final class NumberedBatch {
    private final NumberedFormat format;
    private final ReadingBatch readings;
    private final ReadingBatch strangers;
    private int[] ids = {};
    private int numbered;
    private boolean keysFilled;

    public NumberedBatch(StreamSchema schema) {
        format = new NumberedFormat(schema);
        readings = new ReadingBatch(schema, 0);
        strangers = new ReadingBatch(schema, 0);
    }

    /** Takes in an entry's batch, and says whether its ids still hold. If not, it must not be used. */
    public boolean load(Command.Ingest command, int version, HashKeyTable keys, long floor) {
        byte[] encoded = command.batch();
        if (version < Formats.SORTED_BATCHES) {
            reserve(OldBatch.rowCount(encoded));
            if (!OldBatch.read(encoded, floor, readings, ids, strangers)) {
                return false;
            }
            numbered = readings.size() - strangers.size();
            keysFilled = false;
        } else if (floor > command.activeAfter() && NumberedFormat.isNumbered(encoded)) {
            return false;
        } else {
            decode(encoded);
        }
        if (hasManyStrangers()) {
            fillKeys(keys);
        }
        return true;
    }

    /** Takes a {@link NumberedFormat} or an encoded {@link ReadingBatch}, or throws {@link MalformedBytesException}. */
    void decode(byte[] encoded) {
        reserve(ReadingBatch.rowCount(encoded));
        if (NumberedFormat.isNumbered(encoded)) {
            format.read(encoded, readings, ids, strangers);
            numberFirst(readings.size() - strangers.size());
        } else {
            readings.load(encoded);
            numberFirst(0);
        }
    }

    private void numberFirst(int rows) {
        numbered = rows;
        keysFilled = rows == 0;
        Arrays.fill(ids, rows, readings.size(), HashKeyTable.ABSENT);
    }

    /** Gives every row its key. */
    public void fillKeys(HashKeyTable keys) {
        if (!keysFilled) {
            keys.copyKeys(ids, readings);
            keysFilled = true;
        }
    }

    /** Makes strangers of all rows. */
    void dropIds(HashKeyTable keys) {
        fillKeys(keys);
        numberFirst(0);
    }

    /** Keeps some rows, which ascend. {@link #strangers} may still have the others. */
    void keep(int[] rows) {
        int keptNumbered = 0;
        for (int at = 0; at < rows.length; at++) {
            ids[at] = ids[rows[at]];
            keptNumbered += rows[at] < numbered ? 1 : 0;
        }
        numbered = keptNumbered;
        readings.keep(rows);
    }

    /** How many rows came with ids. */
    public int numbered() {
        return numbered;
    }

    public ReadingBatch strangers() {
        return numbered == 0 ? readings : strangers;
    }

    /** The rows. Only strangers are sure to have their keys. */
    public ReadingBatch readings() {
        return readings;
    }

    /** Each row's id, or ABSENT for a stranger. */
    public int[] ids() {
        return ids;
    }

    /** Whether looking up all rows together is quicker than each stranger alone. All rows of an entry then have their keys. */
    public boolean hasManyStrangers() {
        return readings.size() - numbered > readings.size() / 8;
    }

    /** A copy of some rows, with their keys. */
    public ReadingBatch select(int[] rows, HashKeyTable keys) {
        ReadingBatch selected = readings.select(rows);
        if (!keysFilled) {
            int[] selectedIds = new int[rows.length];
            Arrays.setAll(selectedIds, index -> ids[rows[index]]);
            keys.copyKeys(selectedIds, selected);
        }
        return selected;
    }

    private void reserve(int rows) {
        if (rows + IntKernels.SPARE > ids.length) {
            ids = new int[Math.max(rows, Math.min(ReadingBatch.MAX_ROWS, 2 * ids.length)) + IntKernels.SPARE];
        }
    }
}
