package io.surety.storage.block;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Readings of one slide in the order that they were added, searchable by identity. */
public final class ListedRows {
    /** A stamp is a key id and a millisecond in one int. */
    static final int MILLISECOND_BITS = 10;

    static final int MILLISECOND_MASK = (1 << MILLISECOND_BITS) - 1;

    /** Most slides are searched seldom or never, and this many scans cost less than building an index. */
    private static final int SCANS_BEFORE_INDEXING = 16;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final BlockColumns layout;
    private final long[][] columns;
    private int[] stamps = IntArrays.EMPTY_ARRAY;
    private int size;

    /** A bit for each key id, less its high bits, of the first {@link #markedRows} rows. */
    private long[] keyMarks = LongArrays.EMPTY_ARRAY;

    private int markedRows;

    private int scans;
    /** Linear probing over row + 1, for the first {@link #indexedRows} rows. */
    private int[] index = IntArrays.EMPTY_ARRAY;

    private int indexedRows;

    ListedRows(BlockColumns layout) {
        this.layout = layout;
        columns = new long[layout.stored().length][];
        Arrays.fill(columns, LongArrays.EMPTY_ARRAY);
    }

    /** With rows that the caller fills in. */
    static ListedRows ofSize(BlockColumns layout, int size) {
        ListedRows rows = new ListedRows(layout);
        rows.resize(size);
        rows.size = size;
        return rows;
    }

    static int stampOf(int keyId, long millisecond) {
        return keyId << MILLISECOND_BITS | (int) millisecond;
    }

    int size() {
        return size;
    }

    int[] stamps() {
        return stamps;
    }

    long[][] columns() {
        return columns;
    }

    int keyIdAt(int row) {
        return stamps[row] >>> MILLISECOND_BITS;
    }

    void add(int keyId, ReadingBatch batch, long[][] itsColumns, int row) {
        add(stampOf(keyId, layout.millisecondOf(batch, row)), itsColumns, row);
    }

    void add(int stamp, long[][] from, int row) {
        if (size == stamps.length) {
            resize(Math.max(4, 2 * size));
        }
        stamps[size] = stamp;
        for (int position = 0; position < columns.length; position++) {
            columns[position][size] = from[position][row];
        }
        size++;
    }

    /** Over another's rows from one on. */
    void copyTo(ListedRows other, int at) {
        System.arraycopy(stamps, 0, other.stamps, at, size);
        for (int position = 0; position < columns.length; position++) {
            System.arraycopy(columns[position], 0, other.columns[position], at, size);
        }
    }

    /** Adds the rows that are named in order[from, to). */
    void copyTo(RowPlanes rows, int[] order, int from, int to) {
        int at = rows.add(to - from) - from;
        for (int i = from; i < to; i++) {
            rows.stamps()[at + i] = stamps[order[i]];
        }
        for (int position = 0; position < columns.length; position++) {
            for (int i = from; i < to; i++) {
                rows.set(position, at + i, columns[position][order[i]]);
            }
        }
    }

    /** Over its first rows. */
    void copyFrom(Block block) {
        RowPlanes rows = new RowPlanes();
        int at = 0;
        for (Tiles tile = block.tiles(); tile.next(); at += rows.size()) {
            rows.start(layout);
            tile.copyTo(rows, layout);
            System.arraycopy(rows.stamps(), 0, stamps, at, rows.size());
            for (int position = 0; position < columns.length; position++) {
                for (int row = 0; row < rows.size(); row++) {
                    columns[position][at + row] = rows.get(position, row);
                }
            }
        }
    }

    /** A copy with nulls in the columns that have been appended. */
    ListedRows widened(BlockColumns wider) {
        ListedRows copy = ofSize(wider, size);
        System.arraycopy(stamps, 0, copy.stamps, 0, size);
        for (int position = 0; position < columns.length; position++) {
            System.arraycopy(columns[position], 0, copy.columns[layout.positionIn(wider, position)], 0, size);
        }
        return copy;
    }

    void markKeysIn(long[] bits) {
        for (int row = 0; row < size; row++) {
            bits[keyIdAt(row) >>> 6] |= 1L << keyIdAt(row);
        }
    }

    /** DUPLICATE or CONFLICT if it holds the identity of a row of its slide, otherwise null. */
    public @Nullable Verdict compare(int keyId, ReadingBatch batch, int row) {
        if (!mayHoldKey(keyId)) {
            return null;
        }
        int stamp = stampOf(keyId, layout.millisecondOf(batch, row));
        long sequence = batch.sequenceOf(row);
        int saved = scans < SCANS_BEFORE_INDEXING ? scan(stamp, sequence) : lookUp(stamp, sequence);
        if (saved < 0) {
            return null;
        }
        return layout.compareValues(position -> columns[position][saved], batch, row);
    }

    long heapBytes() {
        return HeapSize.of(stamps) + HeapSize.of(columns) + HeapSize.of(keyMarks) + HeapSize.of(index);
    }

    void write(ByteWriter out) {
        out.putVarint(size);
        long[] field = new long[size];
        Arrays.setAll(field, row -> stamps[row]);
        PackedLongs.write(out, field, 0, size);
        for (long[] column : columns) {
            PackedLongs.write(out, column, 0, size);
        }
    }

    static ListedRows read(BlockColumns layout, ByteReader in) {
        ListedRows rows = ofSize(layout, PackedLongs.readCount(in));
        long[] field = new long[rows.size];
        PackedLongs.read(in, field, 0, rows.size);
        Arrays.setAll(rows.stamps, row -> (int) field[row]);
        for (long[] column : rows.columns) {
            PackedLongs.read(in, column, 0, rows.size);
        }
        return rows;
    }

    private long sequenceAt(int row) {
        return layout.sequenced() ? columns[layout.valueCount()][row] : 0;
    }

    /**
     * When seconds overtake each other, the earlier one's keys are new to it. Marks show that for less than an index. A false
     * alarm changes where later rows go, so the number of marks must follow from the rows alone, and not from a capacity.
     */
    boolean mayHoldKey(int keyId) {
        int words = Integer.highestOneBit(Math.max(0, 2 * size - 1) / Byte.SIZE | 1);
        if (keyMarks.length != words) {
            keyMarks = new long[words];
            markedRows = 0;
        }
        for (; markedRows < size; markedRows++) {
            int id = stamps[markedRows] >>> MILLISECOND_BITS;
            keyMarks[(id / Long.SIZE) & (words - 1)] |= 1L << id;
        }
        return (keyMarks[(keyId / Long.SIZE) & (words - 1)] & (1L << keyId)) != 0;
    }

    private int scan(int stamp, long sequence) {
        scans++;
        for (int row = size - 1; row >= 0; row--) {
            if (stamps[row] == stamp && sequenceAt(row) == sequence) {
                return row;
            }
        }
        return -1;
    }

    private int lookUp(int stamp, long sequence) {
        if (index.length <= size + size / 2) {
            index = new int[stamps.length + stamps.length / 2 + 1];
            indexedRows = 0;
        }
        for (; indexedRows < size; indexedRows++) {
            int slot = firstSlot(stamps[indexedRows], sequenceAt(indexedRows));
            while (index[slot] != 0) {
                slot = nextSlot(slot);
            }
            index[slot] = indexedRows + 1;
        }
        for (int slot = firstSlot(stamp, sequence); index[slot] != 0; slot = nextSlot(slot)) {
            int row = index[slot] - 1;
            if (stamps[row] == stamp && sequenceAt(row) == sequence) {
                return row;
            }
        }
        return -1;
    }

    private int firstSlot(int stamp, long sequence) {
        long hash = (sequence * MULTIPLIER + stamp) * MULTIPLIER;
        return (int) Math.unsignedMultiplyHigh((hash ^ (hash >>> 32)) * MULTIPLIER, index.length);
    }

    private int nextSlot(int slot) {
        return slot + 1 == index.length ? 0 : slot + 1;
    }

    private void resize(int rows) {
        stamps = Arrays.copyOf(stamps, rows);
        Arrays.setAll(columns, position -> Arrays.copyOf(columns[position], rows));
    }
}
