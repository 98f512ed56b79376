package io.surety.storage.block;

import io.surety.kernels.Marks;
import io.surety.platform.Buffers;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An open slide's readings, searchable by identity. They are listed until there are enough to be dense. Both kinds are loose until
 * they are packed. Which kind a reading is depends on the log alone.
 */
public final class SlideReadings {
    /** With so many readings for each stripe of the key ids, dense ones are charged less than listed ones. */
    private static final int DENSE_ROWS_A_STRIPE = 96;

    private static final int FEWEST_DENSE_ROWS = 384;

    private static final int FEWEST_TO_PACK = 32;
    private static final int FEWEST_THAT_SAVE = 4;
    private static final int OBJECT_BYTES = 176;

    private final BlockColumns layout;
    private final long slide;
    private final Spares spares;
    private final PackedRows packed;
    private ListedRows listed;

    /** If there are any, none is listed. */
    private @Nullable DenseRows dense;

    private @Nullable OldTiles old;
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
        listed = spares.noneListed;
    }

    /** Its readings, with nulls in the columns that have been appended. Nothing may use this one afterwards. */
    SlideReadings widened(BlockColumns wider, Spares ofWider) {
        SlideReadings heir = new SlideReadings(wider, slide, ofWider, packed);
        heir.old = old == null ? null : old.widened(wider);
        heir.dense = dense == null ? null : dense.widened(wider, ofWider);
        heir.listed = listed.size() == 0 ? heir.listed : listed.widened(wider);
        return heir;
    }

    public int size() {
        return packed.rows() + looseRows();
    }

    /** A bit for each key id that has a reading here, even on disk. All ids are below the limit. */
    public long[] keyBits(int idLimit) {
        long[] bits = Arrays.copyOf(dense == null ? LongArrays.EMPTY_ARRAY : dense.keyBits(), Marks.wordsOf(idLimit));
        if (old != null) {
            old.markKeysIn(bits);
        }
        listed.markKeysIn(bits);
        packed.markKeysIn(bits);
        return bits;
    }

    public int looseRows() {
        return listed.size() + (dense == null ? 0 : dense.size()) + (old == null ? 0 : old.size());
    }

    public int listedRows() {
        return listed.size();
    }

    /** The heap that is charged for its loose readings that are not listed. It is the same at every replica. */
    public long denseBytes() {
        return dense != null ? dense.chargedBytes() : old == null ? 0 : old.heapBytes();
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
                + (dense == null ? denseBytes() : dense.heapBytes())
                + listed.heapBytes()
                + (sealed == null ? 0 : HeapSize.of(sealed.bytes()));
    }

    /**
     * Lets it be dense as if it had so many readings already, unless it has been packed. A snapshot does not keep this, so it must
     * be said again for each batch.
     */
    public void expect(int rows) {
        expectedRows = packed.rows() == 0 ? rows : 0;
    }

    /** Adds a row of this slide whose identity is new, and which the key table has been told of. */
    public void add(int keyId, ReadingBatch batch, int row) {
        changing();
        long[][] columns = layout.arraysOf(batch);
        if (dense == null && Math.max(listed.size() + 1, expectedRows) >= fewestDense()) {
            becomeDense();
        }
        if (dense != null) {
            dense.cover(spares.idLimit());
            dense.add(keyId, columns, row);
        } else {
            list(keyId, batch, columns, row, looseRows() + 1);
        }
    }

    /**
     * Right after {@link #add}, adds rows of [from, to) for as long as they are in this slide and plainly new, and returns the first
     * that it left. Unless it has old tiles, each is charged no more than a listed one.
     */
    public int addWhileNew(ReadingBatch batch, int from, int to, int[] keyIds, HashKeyTable keys) {
        if (from >= to || keyIds[from] == HashKeyTable.ABSENT) {
            return from;
        }
        changing();
        if (dense != null) {
            return dense.addWhileNew(batch, from, to, keyIds, keys.newest(), packed.rows() == 0);
        }
        if (packed.rows() > 0) {
            keys.newest().catchUp();
        }
        int most = Math.clamp((long) from + fewestDense() - 1 - listed.size(), from, to);
        int end = keys.newest().noteWhileNewest(batch, from, most, slide, keyIds);
        long[][] columns = layout.arraysOf(batch);
        for (int row = from, looseAfter = looseRows() + end - from; row < end; row++) {
            list(keyIds[row], batch, columns, row, looseAfter);
        }
        return packed.rows() > 0 || old == null ? end : placeOvertaken(old, batch, end, to, keyIds, keys);
    }

    /** A row that a later second has overtaken is new if its key has no reading here. */
    private int placeOvertaken(OldTiles tiles, ReadingBatch batch, int from, int to, int[] keyIds, HashKeyTable keys) {
        long[][] columns = layout.arraysOf(batch);
        int end = from;
        while (end < to
                && keyIds[end] != HashKeyTable.ABSENT
                && StreamSchema.slideOf(columns[layout.timePosition()][end]) == slide
                && keys.hasReadingPast(keyIds[end], slide)
                && !listed.mayHoldKey(keyIds[end])
                && tiles.place(keyIds[end], columns, end, BlockColumns.startMs(slide), 0)) {
            end++;
        }
        return end;
    }

    private int fewestDense() {
        return spares.manner == BlockStore.Manner.DENSE
                ? FEWEST_DENSE_ROWS + DENSE_ROWS_A_STRIPE * (spares.idLimit() / StripeOrder.KEYS)
                : Integer.MAX_VALUE;
    }

    private void becomeDense() {
        dense = new DenseRows(layout, slide, spares, Block.of(layout, slide, listed, spares.buffers()));
        listed = spares.noneListed;
    }

    private void list(int keyId, ReadingBatch batch, long[][] columns, int row, int looseAfter) {
        if (spares.manner == BlockStore.Manner.OLD_TILES) {
            OldTiles tiles = old == null ? new OldTiles(layout) : old;
            if (tiles.place(keyId, columns, row, BlockColumns.startMs(slide), Math.max(looseAfter, expectedRows))) {
                old = tiles;
                return;
            }
        }
        if (listed.size() == 0) {
            listed = new ListedRows(layout);
        }
        listed.add(keyId, batch, columns, row);
    }

    /** The store has taken to dense slides, or left them. */
    void followManner() {
        changing();
        listed = looseRows() == 0 ? spares.noneListed : loose(0);
        old = null;
        dense = null;
        if (listed.size() >= fewestDense()) {
            becomeDense();
            settle();
        }
    }

    /** The loose readings, and then some rows to be filled in. */
    private ListedRows loose(int moreRows) {
        if (dense == null && old == null && moreRows == 0) {
            return listed;
        }
        ListedRows rows = ListedRows.ofSize(layout, looseRows() + moreRows);
        if (dense != null) {
            rows.copyFrom(dense.seal());
        } else if (old != null) {
            old.copyTo(rows);
        }
        listed.copyTo(rows, looseRows() - listed.size());
        return rows;
    }

    boolean isDense() {
        return dense != null;
    }

    boolean wantsSettling() {
        return dense != null && dense.wantsSettling();
    }

    /** Seals its dense readings, and is charged for them as a block from now on. */
    void settle() {
        if (dense != null) {
            changing();
            dense.settle();
        }
    }

    /** DUPLICATE or CONFLICT if the readings that are not packed hold the identity of a row, otherwise null. */
    public @Nullable Verdict compareLoose(int keyId, ReadingBatch batch, int row) {
        if (dense != null) {
            return dense.compare(keyId, batch, row);
        }
        Verdict verdict = old == null ? null : old.compare(keyId, batch, row);
        return verdict != null ? verdict : listed.compare(keyId, batch, row);
    }

    /** Whether {@link #compareLoose} knows all its readings, and asking a key's newest time first would seldom spare a search. */
    public boolean isQuickToSearch(ReadingBatch batch) {
        return dense != null && packed.rows() == 0 && dense.goesByBits(batch);
    }

    /**
     * As {@link #compareLoose}, for the first of the rows [from, to), if it {@link #isQuickToSearch}.
     *
     * @param ahead serves one batch, whose rows come in order
     */
    public @Nullable Verdict compareFirstOf(
            int keyId, ReadingBatch batch, int from, int to, int[] keyIds, FirstsSearch ahead) {
        return Objects.requireNonNull(dense).compareFirstOf(keyId, batch, from, to, keyIds, ahead);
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
    boolean pack(boolean tight, BlockStore.Packing packing) {
        if (packableRows(tight) == 0) {
            return false;
        }
        List<PackedRows.Page> tiled =
                dense != null && packing == BlockStore.Packing.TILES ? TilePages.cut(dense.seal()) : List.of();
        if (tiled.isEmpty()) {
            ListedRows loose = loose(0);
            boolean mayListKeys = packing != BlockStore.Packing.KEY_BITS;
            packedToChange().addAll(layout, loose.stamps(), loose.columns(), loose.size(), mayListKeys);
        } else {
            packedToChange().addTiled(tiled, Objects.requireNonNull(dense).keyBits());
        }
        dense = null;
        old = null;
        listed = spares.noneListed;
        return true;
    }

    /** Makes some keys' readings in pages of this slide searchable. */
    PickedRows pick(List<PackedRows.Page> pages, IntPredicate wantsKey) {
        return new PickedRows(layout, slide, spares.buffers(), pages, wantsKey);
    }

    /** The readings so far as a block. Sealing again with nothing added costs nothing, unless some are packed. */
    Block seal(Buffers buffers) {
        return seal(List.of(), buffers);
    }

    Block seal(List<PackedRows.Page> spilled, Buffers buffers) {
        if (packed.rows() > 0) {
            return sealWith(packed.pagesAfter(spilled), buffers);
        }
        if (dense != null) {
            return dense.seal();
        }
        if (sealed == null) {
            sealed = Block.of(layout, slide, loose(0), buffers);
        }
        return sealed;
    }

    private Block sealWith(List<PackedRows.Page> pages, Buffers buffers) {
        List<PackedRows.Page> tiled =
                pages.stream().filter(PackedRows.Page::isTiled).toList();
        List<PackedRows.Page> others =
                pages.stream().filter(page -> !page.isTiled()).toList();
        List<Block> parts = new ArrayList<>(TilePages.join(layout, slide, tiled, buffers));
        if (dense != null && others.isEmpty()) {
            parts.add(dense.seal());
        } else if (looseRows() > 0 || !others.isEmpty()) {
            ListedRows rest =
                    loose(others.stream().mapToInt(PackedRows.Page::rows).sum());
            int at = looseRows();
            for (PackedRows.Page page : others) {
                page.decode(layout, rest.stamps(), rest.columns(), at);
                at += page.rows();
            }
            parts.add(Block.of(layout, slide, rest, buffers));
        }
        return Block.merged(layout, slide, parts, buffers);
    }

    /** Leaves the key table with no need of it. */
    void discard() {
        if (dense != null) {
            dense.catchUp();
        }
    }

    void write(ByteWriter out) {
        listed.write(out);
        packed.write(out);
        if (dense != null) {
            dense.write(out.putBoolean(true));
        } else if (old != null) {
            old.write(out);
        } else {
            out.putByte(0);
        }
    }

    static SlideReadings read(BlockColumns layout, long slide, Spares spares, ByteReader in, BlockStore.Kinds kinds) {
        SlideReadings readings = new SlideReadings(layout, slide, spares);
        ListedRows listed = ListedRows.read(layout, in);
        readings.listed = listed.size() == 0 ? spares.noneListed : listed;
        if (kinds != BlockStore.Kinds.LISTED) {
            readings.packed.restore(in);
        }
        if (spares.manner == BlockStore.Manner.DENSE) {
            readings.dense = in.getBoolean() ? DenseRows.read(layout, slide, spares, in) : null;
        } else if (kinds == BlockStore.Kinds.ALL) {
            readings.old = OldTiles.read(layout, in);
        }
        return readings;
    }
}
