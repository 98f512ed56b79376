package io.surety.storage.block;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.keys.KeyedRows;
import io.surety.protocol.keys.Run;
import io.surety.storage.HeapSize;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some readings of one slide, unpacked and in any order, to be searched by identity. */
public final class RowSet {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final BlockColumns layout;
    private final long slide;
    private final KeyedRows rows;

    /** Linear probing over row + 1, for the first {@link #indexedRows} rows. Most sets are never searched. */
    private int[] index = {};

    private int indexedRows;

    RowSet(BlockColumns layout, long slide) {
        this.layout = layout;
        this.slide = slide;
        rows = new KeyedRows(layout.stored().length);
    }

    static RowSet of(BlockColumns layout, long slide, Block block) {
        RowSet set = new RowSet(layout, slide);
        KeyedRows rows = set.rows.resize(block.size());
        System.arraycopy(block.keyIds(), 0, rows.ids(), 0, rows.size());
        long[] timesMs = block.column(layout.timeColumn());
        for (int row = 0; row < rows.size(); row++) {
            rows.milliseconds()[row] = timesMs[row] - StreamSchema.startMs(slide);
        }
        for (int position = 0; position < rows.columnCount(); position++) {
            System.arraycopy(block.column(layout.stored()[position]), 0, rows.column(position), 0, rows.size());
        }
        return set;
    }

    public int size() {
        return rows.size();
    }

    long heapBytes() {
        return rows.heapBytes() + HeapSize.of(index);
    }

    /** Rows may be added to it, but not changed. */
    KeyedRows rows() {
        return rows;
    }

    void add(int keyId, ReadingBatch batch, int row) {
        int added = rows.size();
        rows.resize(added + 1);
        rows.ids()[added] = keyId;
        rows.milliseconds()[added] = millisecondOf(batch, row);
        for (int position = 0; position < rows.columnCount(); position++) {
            rows.column(position)[added] = batch.longs(layout.stored()[position])[row];
        }
    }

    private void addWanted(KeyedRows source, BitSet keyIds) {
        for (int row = 0; row < source.size(); row++) {
            if (keyIds.get(source.ids()[row])) {
                rows.add(source, row);
            }
        }
    }

    /** Adds the readings of some keys. Decodes only the runs that reach over one of their ids. */
    void addWanted(List<Run> runs, BitSet keyIds, RowBuffers buffers) {
        KeyedRows decoded = buffers.forRun(rows.columnCount());
        int firstId = keyIds.nextSetBit(0);
        int idLimit = keyIds.length();
        for (Run run : runs) {
            if (run.firstId() < idLimit && keyIds.nextSetBit(Math.max(firstId, run.firstId())) <= run.lastId()) {
                addWanted(run.decode(decoded), keyIds);
            }
        }
    }

    /** DUPLICATE or CONFLICT if it holds the identity of a row, otherwise null. */
    public @Nullable Verdict compare(int keyId, ReadingBatch batch, int row) {
        int saved = rows.size() == 0 ? -1 : lookUp(keyId, millisecondOf(batch, row), batch.sequenceOf(row));
        if (saved < 0) {
            return null;
        }
        for (int position = 0; position < layout.valueCount(); position++) {
            if (rows.column(position)[saved] != batch.longs(layout.stored()[position])[row]) {
                return Verdict.CONFLICT;
            }
        }
        return Verdict.DUPLICATE;
    }

    List<Run> pack(RowBuffers buffers) {
        KeyedRows sorted = new KeyedRows(rows.columnCount()).resize(rows.size());
        rows.copyByKey(buffers.sorter(), sorted, 0);
        return Run.allOf(slide, sorted);
    }

    private long millisecondOf(ReadingBatch batch, int row) {
        return batch.longs(layout.timeColumn())[row] - StreamSchema.startMs(slide);
    }

    private int lookUp(int keyId, long millisecond, long sequence) {
        if (index.length <= 2 * rows.size()) {
            index = new int[3 * rows.size() + 16];
            indexedRows = 0;
        }
        for (; indexedRows < rows.size(); indexedRows++) {
            int row = indexedRows;
            int slot = firstSlot(rows.ids()[row], rows.milliseconds()[row], layout.sequenceOf(rows, row));
            while (index[slot] != 0) {
                slot = nextSlot(slot);
            }
            index[slot] = row + 1;
        }
        for (int slot = firstSlot(keyId, millisecond, sequence); index[slot] != 0; slot = nextSlot(slot)) {
            int row = index[slot] - 1;
            if (rows.ids()[row] == keyId
                    && rows.milliseconds()[row] == millisecond
                    && layout.sequenceOf(rows, row) == sequence) {
                return row;
            }
        }
        return -1;
    }

    private int firstSlot(int keyId, long millisecond, long sequence) {
        long hash = (sequence * MULTIPLIER + keyId * 1000L + millisecond) * MULTIPLIER;
        return (int) Math.unsignedMultiplyHigh((hash ^ (hash >>> 32)) * MULTIPLIER, index.length);
    }

    private int nextSlot(int slot) {
        return slot + 1 == index.length ? 0 : slot + 1;
    }
}
