package io.surety.storage.block;

import io.surety.kernels.Kernels;
import io.surety.kernels.Marks;
import io.surety.platform.Buffers;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An open slide's readings, searchable by identity. A reading is placed at its key's id, or else listed: if that place is
 * taken, or the slide is too sparse for another tile. Both kinds are loose until they are packed. Which kind a reading is
 * depends on the log alone.
 */
public final class SlideReadings {
    /** It may have a tile for so many loose readings, so its memory stays in proportion to them. */
    private static final int ROWS_A_TILE = 384;

    /** Fewer consecutive ids are quicker one by one. */
    private static final int SHORTEST_RUN = 32;

    private static final int FEWEST_TO_PACK = 32;
    private static final int FEWEST_THAT_SAVE = 4;
    private static final int OBJECT_BYTES = 176;

    private final BlockColumns layout;
    private final long slide;
    private final Spares spares;
    private final PackedRows packed;
    private PlacedRows placed;
    private ListedRows listed;
    private int expectedRows;

    /** What it was last sealed into, if it has not changed since. */
    private @Nullable Block sealed;

    /** Those that count it as it is now. */
    private @Nullable OpenTotals totals;

    SlideReadings(BlockColumns layout, long slide, Spares spares) {
        this(layout, slide, spares, new PackedRows());
    }

    private SlideReadings(BlockColumns layout, long slide, Spares spares, PackedRows packed) {
        this.packed = packed;
        this.layout = layout;
        this.slide = slide;
        this.spares = spares;
        placed = spares.nonePlaced;
        listed = spares.noneListed;
    }

    /** Its readings, with nulls in the columns that have been appended. Nothing may use this one afterwards. */
    SlideReadings widened(BlockColumns wider, Spares ofWider) {
        SlideReadings heir = new SlideReadings(wider, slide, ofWider, packed);
        heir.placed = placed.tiles() == 0 ? heir.placed : placed.widened(wider, ofWider);
        heir.listed = listed.size() == 0 ? heir.listed : listed.widened(wider);
        return heir;
    }

    public int size() {
        return packed.rows() + looseRows();
    }

    /** A bit for each key id that has a reading here, even on disk. All ids are below the limit. */
    public long[] keyBits(int idLimit) {
        long[] bits = new long[Marks.wordsOf(idLimit)];
        placed.markKeysIn(bits);
        listed.markKeysIn(bits);
        packed.markKeysIn(bits);
        return bits;
    }

    public int looseRows() {
        return placed.size() + listed.size();
    }

    public int listedRows() {
        return listed.size();
    }

    /** The heap that its tiles take, which is the same at every replica. */
    public long placedBytes() {
        return placed.heapBytes();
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
        sealed = null;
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
                + placed.heapBytes()
                + listed.heapBytes()
                + (sealed == null ? 0 : HeapSize.of(sealed.bytes()));
    }

    /**
     * Lets it open tiles as if it had so many readings already, unless it has been packed. Rows that come in no order would
     * otherwise be listed until it had. A snapshot does not keep this, so it must be said again for each batch.
     */
    public void expect(int rows) {
        expectedRows = packed.rows() == 0 ? rows : 0;
    }

    /** Adds a row of this slide whose identity is new. */
    public void add(int keyId, ReadingBatch batch, int row) {
        changing();
        placeOrList(keyId, layout.arraysOf(batch), row, looseRows() + 1);
    }

    /** Adds rows of [from, to) for as long as they are in this slide and plainly new, and returns the first that it left. */
    public int addWhileNew(ReadingBatch batch, int from, int to, int[] keyIds, HashKeyTable keys) {
        if (from >= to) {
            return from;
        }
        int end = keys.noteWhileNewest(batch, from, to, slide, keyIds);
        if (end > from) {
            addAll(batch, from, end, keyIds);
        }
        return end == to || packed.rows() > 0 || placed.size() == 0 ? end : addOvertaken(batch, end, to, keyIds, keys);
    }

    /** A row that a later second has overtaken is new if its key has no reading here. */
    private int addOvertaken(ReadingBatch batch, int from, int to, int[] keyIds, HashKeyTable keys) {
        long[] timesMs = batch.longs(layout.timeColumn());
        long startMs = BlockColumns.startMs(slide);
        int end = from;
        for (;
                end < to
                        && keyIds[end] != HashKeyTable.ABSENT
                        && timesMs[end] >= startMs
                        && timesMs[end] < startMs + 1000;
                end++) {
            int id = keyIds[end];
            OpenTile tile = placed.tile(id >>> BlockFormat.KEY_BITS);
            if (tile == null
                    || !keys.hasReadingPast(id, slide)
                    || listed.mayHoldKey(id)
                    || !tile.claim(id & (Tiles.KEYS - 1))) {
                break;
            }
        }
        if (end > from) {
            changing();
            placed.put(keyIds, layout.arraysOf(batch), from, end, startMs);
        }
        return end;
    }

    /** Like {@link #add}, for rows [from, to). */
    public void addAll(ReadingBatch batch, int from, int to, int[] keyIds) {
        changing();
        long[][] columns = layout.arraysOf(batch);
        int looseAfter = looseRows() + to - from;
        for (int row = from, end; row < to; row = end) {
            int id = keyIds[row];
            end = endOfRun(keyIds, row, to, Tiles.KEYS - id % Tiles.KEYS);
            OpenTile tile = end == row ? null : tileFor(id, looseAfter);
            if (tile == null || !placed.putRun(tile, id, columns, row, end, BlockColumns.startMs(slide))) {
                end = Math.min(to, row + Long.SIZE);
                addScattered(keyIds, columns, row, end, looseAfter);
            }
        }
    }

    /** Each step is a short loop, so that the rows' cache misses overlap. */
    private void addScattered(int[] keyIds, long[][] columns, int from, int to, int looseAfter) {
        for (int row = from, end; row < to; row = end + 1) {
            end = placed.claimWhileFree(keyIds, row, to);
            if (end > row) {
                placed.put(keyIds, columns, row, end, BlockColumns.startMs(slide));
            }
            if (end < to) {
                placeOrList(keyIds[end], columns, end, looseAfter);
            }
        }
    }

    /** The end of up to so many consecutive ids from a row on, or that row if few seem to follow. */
    static int endOfRun(int[] ids, int from, int to, int most) {
        int probe = Math.min(to - from, SHORTEST_RUN) - 1;
        return probe > 0 && ids[from + probe] - ids[from] == probe
                ? Kernels.best().endOfConsecutive(ids, from, Math.min(to, from + most))
                : from;
    }

    private void placeOrList(int keyId, long[][] columns, int row, int looseAfter) {
        OpenTile tile = tileFor(keyId, looseAfter);
        if (tile != null && tile.claim(keyId % Tiles.KEYS)) {
            placed.put(tile, keyId % Tiles.KEYS, columns, row, BlockColumns.startMs(slide));
            return;
        }
        if (listed.size() == 0) {
            listed = new ListedRows(layout);
        }
        listed.add(
                ListedRows.stampOf(keyId, columns[layout.timePosition()][row] - BlockColumns.startMs(slide)),
                columns,
                row);
    }

    private @Nullable OpenTile tileFor(int keyId, int looseAfter) {
        int number = keyId >>> BlockFormat.KEY_BITS;
        OpenTile tile = placed.tile(number);
        // The number counts too, for the table of tiles.
        if (tile != null
                || !spares.placing
                || Math.max(looseAfter, expectedRows) < (placed.tiles() + 1) * ROWS_A_TILE + number) {
            return tile;
        }
        if (placed.tiles() == 0) {
            placed = new PlacedRows(layout, spares);
        }
        return placed.open(number);
    }

    /** DUPLICATE or CONFLICT if the readings that are not packed hold the identity of a row, otherwise null. */
    public @Nullable Verdict compareLoose(int keyId, ReadingBatch batch, int row) {
        Verdict verdict = placed.compare(keyId, batch, row);
        return verdict != null ? verdict : listed.compare(keyId, batch, row);
    }

    /** Whether a {@link PackedSearch} could find anything of a key. */
    public boolean hasPacked(int keyId) {
        return packed.rows() > 0 && packed.hasKey(keyId);
    }

    /** The loose rows, once there are enough for packing to pay, or if tight to save anything. */
    int packableRows(boolean tight) {
        int fewest = tight ? FEWEST_THAT_SAVE : Math.clamp(packed.rows(), FEWEST_TO_PACK, PackedRows.PAGE_ROWS);
        return looseRows() < fewest ? 0 : looseRows();
    }

    /** Packs the {@link #packableRows}, and says whether there were any. */
    boolean pack(boolean tight, boolean mayListKeys) {
        if (packableRows(tight) == 0) {
            return false;
        }
        ListedRows loose = listed;
        if (placed.size() > 0) {
            loose = ListedRows.ofSize(layout, looseRows());
            placed.copyTo(loose);
            listed.copyToEndOf(loose);
        }
        packedToChange().addAll(layout, loose.stamps(), loose.columns(), loose.size(), mayListKeys);
        placed = spares.nonePlaced;
        listed = spares.noneListed;
        return true;
    }

    /** Makes some keys' readings in pages of this slide searchable. */
    ListedRows pick(List<PackedRows.Page> pages, IntPredicate wantsKey) {
        ListedRows picked = new ListedRows(layout);
        for (PackedRows.Page page : pages) {
            ListedRows all = decode(page);
            for (int row = 0; row < all.size(); row++) {
                if (wantsKey.test(all.keyIdAt(row))) {
                    picked.add(all.stamps()[row], all.columns(), row);
                }
            }
        }
        return picked;
    }

    private ListedRows decode(PackedRows.Page page) {
        ListedRows rows = ListedRows.ofSize(layout, page.rows());
        page.decode(layout, rows.stamps(), rows.columns(), 0);
        return rows;
    }

    /** The readings so far as a block. Sealing again with nothing added costs nothing, unless some are packed. */
    Block seal(Buffers buffers) {
        return seal(List.of(), buffers);
    }

    Block seal(List<PackedRows.Page> spilled, Buffers buffers) {
        if (packed.rows() > 0) {
            ListedRows others = ListedRows.ofSize(layout, packed.rows() + listed.size());
            packed.decode(layout, spilled, others.stamps(), others.columns());
            listed.copyToEndOf(others);
            return sealWith(others, buffers);
        }
        if (sealed == null) {
            sealed = sealWith(listed, buffers);
        }
        return sealed;
    }

    private Block sealWith(ListedRows others, Buffers buffers) {
        return new Block(layout, slide, Sealer.seal(layout, placed, others, buffers), buffers);
    }

    /** Hands the tiles on to a later slide. Nothing may use this one afterwards. */
    void retire() {
        spares.takeOver(placed);
    }

    void write(ByteWriter out) {
        listed.write(out);
        packed.write(out);
        placed.write(out);
    }

    static SlideReadings read(BlockColumns layout, long slide, Spares spares, ByteReader in, BlockStore.Kinds kinds) {
        SlideReadings readings = new SlideReadings(layout, slide, spares);
        ListedRows listed = ListedRows.read(layout, in);
        readings.listed = listed.size() == 0 ? spares.noneListed : listed;
        if (kinds != BlockStore.Kinds.LISTED) {
            readings.packed.restore(in);
        }
        if (kinds == BlockStore.Kinds.ALL) {
            readings.placed = PlacedRows.read(layout, in, spares);
        }
        return readings;
    }
}
