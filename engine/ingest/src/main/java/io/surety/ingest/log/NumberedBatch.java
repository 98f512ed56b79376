package io.surety.ingest.log;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Marks;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.block.HashKeyTable;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A batch as the log holds it: the leader has put ids in place of the keys that it knows, so followers neither receive
 * those nor look them up. The other rows are strangers, and keep their keys.
 *
 * <p>An id passes to another key only when the floor reaches its newest reading. So the leader numbers only keys with a
 * reading past some slide, and the ids hold wherever the floor has not passed that slide.
 *
 * <pre>batch = that slide, rows, strangers, their row numbers, each id's step from the last, columns, any ranks</pre>
 *
 * Key columns have the strangers alone. One object serves batch after batch.
 */
public final class NumberedBatch {
    private final ReadingBatch readings;
    private final ReadingBatch strangers;
    private final boolean[] isKey;
    private final IdSteps steps = new IdSteps();
    private int[] ids = {};

    private long[] strangerRows = {};
    private boolean keysFilled;

    public NumberedBatch(StreamSchema schema) {
        readings = new ReadingBatch(schema, 0);
        strangers = new ReadingBatch(schema, 0);
        isKey = new boolean[schema.columns().size()];
        schema.keyColumns().forEach(column -> isKey[column] = true);
    }

    /** Turns a client's batch into the log's bytes, numbering the keys that have a reading past a slide. */
    public byte[] encode(SentBatch sent, HashKeyTable keys, long activeAfter) {
        ReadingBatch batch = sent.readings();
        int rows = batch.size();
        reserve(rows);

        for (int from = 0; from < rows; from += HashKeyTable.LOOKUP_ROWS) {
            int count = Math.min(HashKeyTable.LOOKUP_ROWS, rows - from);
            keys.findAll(batch, from, count, ids);
            keys.keepActive(ids, from, count, activeAfter);
        }
        listStrangers(batch);
        ByteWriter out = new ByteWriter(64 + sent.valueBytes() + rows / 2);
        out.putSigned(activeAfter).putVarint(rows).putVarint(strangers.size());
        PackedLongs.write(out, strangerRows, 0, strangers.size());
        steps.write(out, ids, rows);
        for (int column = 0; column < isKey.length; column++) {
            if (isKey[column]) {
                strangers.writeColumn(out, column);
            } else {
                sent.copyColumn(out, column);
            }
        }
        batch.writeRanks(out);
        return out.toBytes();
    }

    private void listStrangers(ReadingBatch batch) {
        strangers.truncate(0);
        long[] marks = new long[Marks.wordsOf(batch.size())];
        var _ = IntKernels.best().markBetween(ids, batch.size(), HashKeyTable.ABSENT, HashKeyTable.ABSENT, marks);
        BitSet rows = BitSet.valueOf(marks);
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            strangerRows[strangers.size()] = row;
            strangers.addRow(batch, row);
        }
    }

    /** Takes in what {@link #encode} wrote, and says whether its ids still hold. If not, it must not be used. */
    public boolean load(byte[] encoded, HashKeyTable keys, long floor) {
        ByteReader in = new ByteReader(encoded);
        long activeAfter = in.getSigned();
        int rows = in.getCount(ReadingBatch.MAX_ROWS);
        strangers.resize(in.getCount(rows));
        if (floor > activeAfter && strangers.size() < rows) {
            return false;
        }
        readings.resize(rows);
        reserve(rows);
        PackedLongs.read(in, strangerRows, 0, strangers.size());
        steps.read(in, ids, rows);
        for (int column = 0; column < isKey.length; column++) {
            (isKey[column] ? strangers : readings).readColumn(in, column);
        }
        readings.readRanks(in);
        for (int stranger = 0; stranger < strangers.size(); stranger++) {
            int row = (int) strangerRows[stranger];
            ids[row] = HashKeyTable.ABSENT;
            for (int column = 0; column < isKey.length; column++) {
                if (isKey[column]) {
                    readings.copyCell(row, column, strangers, stranger);
                }
            }
        }
        keysFilled = false;
        if (hasManyStrangers()) {
            fillKeys(keys);
        }
        return true;
    }

    /** Gives every row its key. */
    public void fillKeys(HashKeyTable keys) {
        keys.copyKeys(ids, readings);
        keysFilled = true;
    }

    /** Their key columns alone. */
    public ReadingBatch strangers() {
        return strangers;
    }

    /** The rows. Only strangers are sure to have their keys. */
    public ReadingBatch readings() {
        return readings;
    }

    /** Each row's id, or ABSENT for a stranger. */
    public int[] ids() {
        return ids;
    }

    /** Whether looking up all rows together is quicker than each stranger alone. All rows then have their keys. */
    public boolean hasManyStrangers() {
        return strangers.size() > readings.size() / 8;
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
        if (rows > strangerRows.length) {
            int capacity = Math.max(rows, Math.min(ReadingBatch.MAX_ROWS, 2 * strangerRows.length));
            ids = Arrays.copyOf(ids, capacity + IntKernels.SPARE);
            strangerRows = Arrays.copyOf(strangerRows, capacity);
        }
    }
}
