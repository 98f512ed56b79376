package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One slide's readings in the order that they were saved, searchable by identity. */
public final class SlideReadings {
    /** A stamp is a key id and a millisecond in one int. */
    static final int MILLISECOND_BITS = 10;

    static final int MILLISECOND_MASK = (1 << MILLISECOND_BITS) - 1;

    /** Most slides are searched seldom or never, and this many scans cost less than building an index. */
    private static final int SCANS_BEFORE_INDEXING = 16;

    private static final int FEWEST_TO_PACK = 32;
    private static final int FEWEST_THAT_SAVE = 4;
    private static final int OBJECT_BYTES = 176;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final BlockColumns layout;
    private final long slide;
    private final SpareColumns spares;
    private final long[][] columns;
    private int[] stamps = new int[0];
    private int size;

    /** A bit for each key id, less its high bits, of the first {@link #markedRows} rows. */
    private long[] keyMarks = LongArrays.EMPTY_ARRAY;

    private int markedRows;

    private int scans;
    /** Linear probing over row + 1, for the first {@link #indexedRows} rows. */
    private int[] index = IntArrays.EMPTY_ARRAY;

    private int indexedRows;

    private byte @Nullable [] encoded;
    private int encodedRows;

    /** The readings that came before those in the arrays. */
    private final PackedRows packed = new PackedRows();

    /** Those that count it as it is now. */
    private @Nullable OpenTotals totals;

    SlideReadings(BlockColumns layout, long slide, SpareColumns spares) {
        this.layout = layout;
        this.slide = slide;
        this.spares = spares;
        columns = new long[layout.stored().length][0];
    }

    /** Makes some keys' readings in a closed slide searchable. Only the pages that hold them are decoded whole. */
    static SlideReadings of(BlockColumns layout, long slide, PagedBlock block, IntPredicate wantsKey) {
        SlideReadings readings = new SlideReadings(layout, slide, new SpareColumns());
        int stored = layout.stored().length;
        long[] page = new long[BlockFormat.PAGE_ROWS];
        int[] wanted = new int[BlockFormat.PAGE_ROWS];
        for (int from = 0; from < block.size(); from += BlockFormat.PAGE_ROWS) {
            int rows = block.readChunk(from, 0, page, 0);
            int count = 0;
            for (int row = 0; row < rows; row++) {
                if (wantsKey.test((int) page[row])) {
                    wanted[count++] = row;
                }
            }
            int first = readings.size;
            if (first + count > readings.stamps.length) {
                readings.resize(Math.min(block.size(), 2 * (first + count)));
            }
            for (int i = 0; i < count; i++) {
                readings.stamps[first + i] = (int) page[wanted[i]] << MILLISECOND_BITS;
            }
            for (int position = 0; count > 0 && position <= stored; position++) {
                block.readChunk(from, 1 + position, page, 0);
                for (int i = 0; i < count; i++) {
                    if (position < stored) {
                        readings.columns[position][first + i] = page[wanted[i]];
                    } else {
                        readings.stamps[first + i] |= (int) page[wanted[i]];
                    }
                }
            }
            readings.size += count;
        }
        return readings;
    }

    public int size() {
        return packed.rows() + size;
    }

    /** A bit for each key id that has a reading here, even on disk. All ids are below the limit. */
    public long[] keyBits(int idLimit) {
        long[] bits = new long[Math.ceilDiv(idLimit, Long.SIZE)];
        // Neighbours mostly share a word, and each would wait for the last one's store. Four rows far apart do not.
        int quarter = size / 4;
        for (int row = 0; row < quarter; row++) {
            markKey(bits, row);
            markKey(bits, row + quarter);
            markKey(bits, row + 2 * quarter);
            markKey(bits, row + 3 * quarter);
        }
        for (int row = 4 * quarter; row < size; row++) {
            markKey(bits, row);
        }
        packed.markKeysIn(bits);
        return bits;
    }

    private void markKey(long[] bits, int row) {
        int id = stamps[row] >>> MILLISECOND_BITS;
        bits[id >>> 6] |= 1L << id;
    }

    int looseRows() {
        return size;
    }

    long slide() {
        return slide;
    }

    PackedRows packed() {
        return packed;
    }

    PackedRows packedToChange() {
        changing();
        return packed;
    }

    void countedIn(OpenTotals sums) {
        totals = sums;
    }

    private void changing() {
        if (totals != null) {
            totals.changing(this);
            totals = null;
        }
    }

    int packedRows() {
        return packed.rows();
    }

    long packedBytes() {
        return packed.heapBytes();
    }

    long heapBytes() {
        return OBJECT_BYTES
                + packed.heapBytes()
                + HeapSize.of(stamps)
                + HeapSize.of(columns)
                + HeapSize.of(keyMarks)
                + HeapSize.of(index)
                + HeapSize.of(encoded);
    }

    /** Adds a row of this slide whose identity is new. */
    public void add(int keyId, ReadingBatch batch, int row) {
        changing();
        if (size == stamps.length) {
            grow();
        }
        stamps[size] = stampOf(keyId, batch.longs(layout.timeColumn())[row]);
        int[] stored = layout.stored();
        for (int position = 0; position < stored.length; position++) {
            columns[position][size] = batch.longs(stored[position])[row];
        }
        size++;
    }

    /** Like {@link #add}, for rows [from, to). */
    public void addAll(ReadingBatch batch, int from, int to, int[] keyIds) {
        changing();
        while (size + to - from > stamps.length) {
            grow();
        }
        long[] timesMs = batch.longs(layout.timeColumn());
        for (int row = from; row < to; row++) {
            stamps[size + row - from] = stampOf(keyIds[row], timesMs[row]);
        }
        for (int position = 0; position < columns.length; position++) {
            System.arraycopy(batch.longs(layout.stored()[position]), from, columns[position], size, to - from);
        }
        size += to - from;
    }

    /** DUPLICATE or CONFLICT if the slide holds the identity of a row, otherwise null. */
    public @Nullable Verdict compare(int keyId, ReadingBatch batch, int row) {
        Verdict verdict = compareLoose(keyId, batch, row);
        return verdict != null || packed.rows() == 0
                ? verdict
                : packed.search(
                        keyId, page -> spares.decoded(page, this::decode).compareLoose(keyId, batch, row));
    }

    /** The loose rows, once there are enough for packing to pay, or if tight to save anything. */
    int packableRows(boolean tight) {
        return size < (tight ? FEWEST_THAT_SAVE : Math.clamp(packed.rows(), FEWEST_TO_PACK, PackedRows.PAGE_ROWS))
                ? 0
                : size;
    }

    /** Packs the {@link #packableRows}, and says whether there were any. */
    boolean pack(boolean tight, boolean mayListKeys) {
        if (packableRows(tight) == 0) {
            return false;
        }
        packedToChange().addAll(stamps, columns, size, mayListKeys);
        size = 0;
        stamps = IntArrays.EMPTY_ARRAY;
        Arrays.fill(columns, LongArrays.EMPTY_ARRAY);
        keyMarks = LongArrays.EMPTY_ARRAY;
        markedRows = 0;
        scans = 0;
        index = IntArrays.EMPTY_ARRAY;
        indexedRows = 0;
        encoded = null;
        return true;
    }

    /** The same readings with none packed: this, or else a copy. */
    SlideReadings unpacked() {
        return unpacked(List.of());
    }

    SlideReadings unpacked(List<PackedRows.Page> spilled) {
        if (packed.rows() == 0) {
            return this;
        }
        SlideReadings all = ofSize(size());
        packed.decode(spilled, all.stamps, all.columns);
        System.arraycopy(stamps, 0, all.stamps, packed.rows(), size);
        for (int position = 0; position < columns.length; position++) {
            System.arraycopy(columns[position], 0, all.columns[position], packed.rows(), size);
        }
        return all;
    }

    /** Makes some keys' readings in pages of this slide searchable. */
    SlideReadings pick(List<PackedRows.Page> pages, IntPredicate wantsKey) {
        SlideReadings picked = ofSize(0);
        for (PackedRows.Page page : pages) {
            SlideReadings all = decode(page);
            if (picked.size + all.size > picked.stamps.length) {
                picked.resize(2 * (picked.size + all.size));
            }
            for (int row = 0; row < all.size; row++) {
                if (wantsKey.test(all.stamps[row] >>> MILLISECOND_BITS)) {
                    picked.stamps[picked.size] = all.stamps[row];
                    for (int position = 0; position < columns.length; position++) {
                        picked.columns[position][picked.size] = all.columns[position][row];
                    }
                    picked.size++;
                }
            }
        }
        return picked;
    }

    private SlideReadings decode(PackedRows.Page page) {
        SlideReadings readings = ofSize(page.rows());
        page.decode(readings.stamps, readings.columns, 0);
        return readings;
    }

    private SlideReadings ofSize(int rows) {
        SlideReadings readings = new SlideReadings(layout, slide, spares);
        readings.resize(rows);
        readings.size = rows;
        return readings;
    }

    private @Nullable Verdict compareLoose(int keyId, ReadingBatch batch, int row) {
        if (!mayHoldKey(keyId)) {
            return null;
        }
        int stamp = stampOf(keyId, batch.longs(layout.timeColumn())[row]);
        long sequence = batch.sequenceOf(row);
        int saved = scans < SCANS_BEFORE_INDEXING ? scan(stamp, sequence) : lookUp(stamp, sequence);
        if (saved < 0) {
            return null;
        }
        for (int position = 0; position < layout.valueCount(); position++) {
            if (columns[position][saved] != batch.longs(layout.stored()[position])[row]) {
                return Verdict.CONFLICT;
            }
        }
        return Verdict.DUPLICATE;
    }

    /** The readings so far as a block. Sealing again with nothing added reuses the bytes. */
    PagedBlock seal(Buffers buffers) {
        if (packed.rows() > 0) {
            return unpacked().seal(buffers);
        }
        if (encoded == null || encodedRows != size) {
            SortedRows sorted = RowSorter.of(buffers).sort(stamps, columns, layout.valueCount() > 0, size);
            encoded = BlockFormat.encode(sorted, size, buffers);
            encodedRows = size;
        }
        return BlockFormat.decode(layout, slide, encoded);
    }

    /** Hands the arrays on to a later slide. Nothing may use this one afterwards. */
    void retire() {
        spares.give(new SpareColumns.Columns(stamps, columns), size);
    }

    void write(ByteWriter out) {
        out.putVarint(size);
        long[] field = new long[size];
        for (int row = 0; row < size; row++) {
            field[row] = stamps[row];
        }
        PackedLongs.write(out, field, 0, size);
        for (long[] column : columns) {
            PackedLongs.write(out, column, 0, size);
        }
        packed.write(out);
    }

    static SlideReadings read(BlockColumns layout, long slide, SpareColumns spares, ByteReader in, boolean hasPacked) {
        SlideReadings readings = new SlideReadings(layout, slide, spares);
        int size = PackedLongs.readCount(in);
        readings.resize(size);
        readings.size = size;
        long[] field = new long[size];
        PackedLongs.read(in, field, 0, size);
        Arrays.setAll(readings.stamps, row -> (int) field[row]);
        for (long[] column : readings.columns) {
            PackedLongs.read(in, column, 0, size);
        }
        if (hasPacked) {
            readings.packed.restore(in);
        }
        return readings;
    }

    private int stampOf(int keyId, long timeMs) {
        return keyId << MILLISECOND_BITS | (int) (timeMs - BlockColumns.startMs(slide));
    }

    private long sequenceAt(int row) {
        return layout.sequenced() ? columns[layout.valueCount()][row] : 0;
    }

    /** When seconds overtake each other, the earlier one's keys are new to it. Marks show that for less than an index. */
    private boolean mayHoldKey(int keyId) {
        int words = Integer.highestOneBit(stamps.length / Byte.SIZE | 1);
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

    /** Jumps to the expected size only once a 16th of it has come, so memory stays in proportion to readings. */
    private void grow() {
        int capacity = stamps.length;
        int expectedRows = spares.expectedRows();
        if (capacity >= expectedRows || packed.rows() > 0 || !spares.mayTake()) {
            resize(capacity + capacity / 2 + 4);
        } else if (capacity < expectedRows / 16) {
            resize(Math.max(4, capacity * 2));
        } else {
            SpareColumns.Columns larger = spares.take(columns.length);
            System.arraycopy(stamps, 0, larger.stamps(), 0, size);
            stamps = larger.stamps();
            for (int position = 0; position < columns.length; position++) {
                System.arraycopy(columns[position], 0, larger.values()[position], 0, size);
                columns[position] = larger.values()[position];
            }
        }
    }

    private void resize(int rows) {
        stamps = Arrays.copyOf(stamps, rows);
        Arrays.setAll(columns, position -> Arrays.copyOf(columns[position], rows));
    }
}
