package io.surety.storage.block;

import io.surety.kernels.Kernels;
import io.surety.kernels.Marks;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The readings of an open slide that has many: a block of those that were there when it was last sealed, {@link DealtRows} of the
 * rest, and a bit for each key that has any. A reading whose bit is clear is new, so most touch nothing else of their key's.
 *
 * <p>A replica may seal it at any time. So the heap that it is charged goes by when the log had it {@link #settle}d, which is the
 * same at all of them.
 */
final class DenseRows {
    private static final int OBJECT_BYTES = 512;

    /** So many rows are checked at once, and are in the nearest cache for the next step. */
    private static final int STEP_ROWS = 512;

    /** A search that finds nothing costs as much as looking up so many keys' newest times. */
    private static final int LOOKUPS_LIKE_A_SEARCH = 64;

    /** Sealing a row costs as much as scanning so many. */
    private static final int SCANS_LIKE_SEALING = 64;

    private static final int MOST_ROWS_AHEAD = 256;

    private final long slide;
    private final long startMs;
    private final Spares spares;
    private final long[] extremes = new long[2];
    private final BlockColumns layout;

    // The same at every replica.
    private long[] keyBits = LongArrays.EMPTY_ARRAY;
    private boolean wide;
    private int settledRows;
    private int settledBytes;

    private Block sealed;
    private @Nullable Tiles cursor;
    private DealtRows dealt;

    /** The table that has yet to hear of some dealt rows, if any. */
    private @Nullable NewestTimes behind;

    private int vainSearches;
    private long scannedRows;

    DenseRows(BlockColumns layout, long slide, Spares spares, Block first) {
        this.layout = layout;
        this.slide = slide;
        this.spares = spares;
        startMs = BlockColumns.startMs(slide);
        sealed = first;
        dealt = new DealtRows(layout, spares, false);
        for (Tiles tile = first.tiles(); tile.next(); ) {
            cover(tile.number() * Tiles.KEYS + 1);
            System.arraycopy(tile.present(), 0, keyBits, tile.number() * Tiles.WORDS, Tiles.WORDS);
        }
    }

    long slide() {
        return slide;
    }

    int size() {
        return sealed.size() + dealt.size();
    }

    /** The caller must not change them. */
    long[] keyBits() {
        return keyBits;
    }

    boolean hasKey(int id) {
        return id >>> 6 < keyBits.length && (keyBits[id >>> 6] & 1L << id) != 0;
    }

    /** Makes room for the ids below a limit, in whole stripes. */
    void cover(int idLimit) {
        int words = Marks.wordsOf(Math.ceilDiv(idLimit, StripeOrder.KEYS) * StripeOrder.KEYS);
        if (words > keyBits.length) {
            keyBits = Arrays.copyOf(keyBits, words);
        }
    }

    /** Adds a row whose identity is new, and which the key table has been told of. */
    void add(int id, long[][] columns, int row) {
        RowPlanes one = planes();
        one.addOne(id, columns, row, startMs);
        if (one.isWide() && !wide) {
            settle();
            wide = true;
            dealt = new DealtRows(layout, spares, true);
        }
        cover(id + 1);
        keyBits[id >>> 6] |= 1L << id;
        dealt.add(one, 1);
    }

    private RowPlanes planes() {
        RowPlanes planes = spares.planes;
        planes.start(layout);
        if (wide) {
            planes.widen();
        }
        return planes;
    }

    /**
     * Adds rows of [from, to) for as long as they are in this slide and plainly new, and returns the first that it left. Where it
     * stops may differ between replicas, so the rows that it takes must be ones that {@link #add} would get anyway.
     *
     * @param whole whether it has all the slide's readings, so that a clear bit proves a row new
     */
    int addWhileNew(ReadingBatch batch, int from, int to, int[] ids, NewestTimes times, boolean whole) {
        long[][] columns = layout.arraysOf(batch);
        boolean byBits = whole && goesByBits(batch);
        if (!whole) {
            times.catchUp();
        } else if (behind == null && byBits && (settledRows == 0 || wantsSettling()) && times.defer(this)) {
            behind = times;
        }
        // Looking far ahead would be wasted if the very next row stops it.
        for (int row = from, step = Long.SIZE; row < to; step = Math.min(2 * step, STEP_ROWS)) {
            int most = Math.min(to, row + step);
            int plain = endOfSlide(columns[layout.timePosition()], row, most);
            RowPlanes rows = planes();
            rows.addAll(ids, columns, row, plain, startMs);
            plain = rows.isWide() && !wide ? endOfNarrow(columns, row, plain) : plain;
            int end = behind != null || byBits
                    ? markWhileClear(ids, row, plain, keyBits)
                    : times.noteWhileNew(batch, row, plain, ids, keyBits, whole);
            if (behind == null && byBits) {
                times.noteAll(rows.stamps(), end - row, startMs);
            }
            dealt.add(rows, end - row);
            if (end < most) {
                return end;
            }
            row = end;
        }
        return to;
    }

    /**
     * Whether a key's bit is mostly enough, so that its newest time need not be asked. Tables are left out, since what becomes of their
     * rows depends on which way they are added.
     */
    boolean goesByBits(ReadingBatch batch) {
        return !layout.sequenced() && !batch.schema().ofTable() && !spares.keysRepeat() && !searchesTooOften();
    }

    private boolean searchesTooOften() {
        return vainSearches > LOOKUPS_LIKE_A_SEARCH + size() / LOOKUPS_LIKE_A_SEARCH;
    }

    /** An id that is absent is negative, and so past the end too. */
    private static int markWhileClear(int[] ids, int from, int to, long[] bits) {
        for (int row = from; row < to; row++) {
            int id = ids[row];
            int word = id >>> 6;
            if (word >= bits.length || (bits[word] & 1L << id) != 0) {
                return row;
            }
            bits[word] |= 1L << id;
        }
        return to;
    }

    private int endOfSlide(long[] timesMs, int from, int to) {
        return endOfBetween(timesMs, from, to, startMs, startMs + 999);
    }

    private int endOfNarrow(long[][] columns, int from, int to) {
        int end = to;
        for (int position = 0; position < layout.timePosition(); position++) {
            end = endOfBetween(columns[position], from, end, Integer.MIN_VALUE, Integer.MAX_VALUE);
        }
        return end;
    }

    private int endOfBetween(long[] values, int from, int to, long least, long greatest) {
        if (to - from > 1) {
            Kernels.best().extremes(values, from, to, extremes);
            if (extremes[0] >= least && extremes[1] <= greatest) {
                return to;
            }
        }
        int end = from;
        while (end < to && values[end] >= least && values[end] <= greatest) {
            end++;
        }
        return end;
    }

    /**
     * As {@link #compare}, for the first of the rows [from, to). Resent rows come together, so it looks for the next ones too.
     *
     * @param ahead what has been found for this batch's earlier rows
     */
    @Nullable
    Verdict compareFirstOf(int id, ReadingBatch batch, int from, int to, int[] ids, FirstsSearch ahead) {
        if (hasKey(id) && sealed.size() > dealt.size() && !ahead.reaches(from)) {
            ahead.clear();
            ahead.add(from, id);
            long[] timesMs = batch.longs(layout.timeColumn());
            for (int row = from + 1; row < Math.min(to, from + MOST_ROWS_AHEAD) && !ahead.isFull(); row++) {
                if (timesMs[row] < startMs || timesMs[row] >= startMs + 1000) {
                    break;
                } else if (hasKey(ids[row])) {
                    ahead.add(row, ids[row]);
                }
            }
            ahead.search(cursor(), layout, batch);
        }
        Verdict verdict = hasKey(id) ? ahead.verdictOn(from, id) : null;
        return verdict != null ? verdict : compare(id, batch, from);
    }

    private Tiles cursor() {
        cursor = cursor != null ? cursor : sealed.tiles();
        return cursor;
    }

    /** DUPLICATE or CONFLICT if it holds the identity of a row, otherwise null. */
    @Nullable
    Verdict compare(int id, ReadingBatch batch, int row) {
        if (!hasKey(id)) {
            return null;
        }
        if (scannedRows > (long) SCANS_LIKE_SEALING * size()) {
            var _ = seal();
        }
        Verdict verdict = cursor().compare(layout, id, batch, row);
        if (verdict == null) {
            scannedRows += dealt.rowsIn(id >>> StripeOrder.KEY_BITS);
            verdict = dealt.compare(id, batch, row);
        }
        if (verdict == null) {
            vainSearches++;
            if (searchesTooOften()) {
                catchUp();
            }
        }
        return verdict;
    }

    /** Tells the key table of any rows that it has yet to hear of. */
    void catchUp() {
        for (int stripe = 0; behind != null && stripe < dealt.stripes(); stripe++) {
            dealt.noteIn(behind, stripe, startMs);
        }
        caughtUp();
    }

    private void caughtUp() {
        if (behind != null) {
            behind.caughtUp(this);
            behind = null;
        }
    }

    /** All its readings. That costs nothing if none has been added since the last time. */
    Block seal() {
        if (dealt.size() == 0) {
            caughtUp();
            return sealed;
        }
        Sealer sealer = new Sealer(layout, size(), spares.buffers());
        Tiles tile = sealed.tiles();
        long[] keys = new long[StripeOrder.TILES * Tiles.WORDS];
        for (int stripe = 0; stripe < keyBits.length / keys.length; stripe++) {
            System.arraycopy(keyBits, stripe * keys.length, keys, 0, keys.length);
            if (dealt.rowsIn(stripe) == 0) {
                for (boolean more = tile.seekIn(stripe); more; more = tile.nextIn(stripe)) {
                    sealer.copy(tile);
                }
            } else if (wide || !sealByCells(sealer, stripe, tile, keys)) {
                sealBySorting(sealer, stripe, tile);
            }
        }
        caughtUp();
        replaceWith(new Block(layout, slide, sealer.finish(), spares.buffers()));
        return sealed;
    }

    /** Says whether the stripe, whose keys are marked, was fit for that. */
    private boolean sealByCells(Sealer sealer, int stripe, Tiles tile, long[] keys) {
        int rows = dealt.rowsIn(stripe);
        for (boolean more = tile.seekIn(stripe); more; more = tile.nextIn(stripe)) {
            rows += tile.size();
        }
        if (rows != Marks.count(keys, keys.length)) {
            return false;
        }
        KeyCells cells = sealer.startCells();
        for (boolean more = tile.seekIn(stripe); more; more = tile.nextIn(stripe)) {
            if (!tile.copyTo(cells, layout)) {
                return false;
            }
        }
        dealt.copyTo(cells, stripe);
        RowPlanes ordered = sealer.writeCells(stripe, keys);
        if (behind != null) {
            behind.noteAll(ordered.stamps(), rows, startMs);
        }
        return true;
    }

    private void sealBySorting(Sealer sealer, int stripe, Tiles tile) {
        RowPlanes rows = sealer.startStripe();
        for (boolean more = tile.seekIn(stripe); more; more = tile.nextIn(stripe)) {
            tile.copyTo(rows, layout);
        }
        dealt.copyTo(rows, stripe);
        if (behind != null) {
            dealt.noteIn(behind, stripe, startMs);
        }
        sealer.writeStripe(stripe);
    }

    private void replaceWith(Block all) {
        sealed = all;
        cursor = null;
        dealt.retire();
        dealt = new DealtRows(layout, spares, wide);
        scannedRows = 0;
        int keys = Marks.count(keyBits, keyBits.length);
        spares.noteRepeats((long) (size() - keys) * LOOKUPS_LIKE_A_SEARCH > size());
    }

    /** Whether most of its readings are still charged as dealt, which is over twice what they take in a block. */
    boolean wantsSettling() {
        return size() > 2L * settledRows;
    }

    void settle() {
        settledBytes = seal().bytes().length;
        settledRows = size();
    }

    /** Its readings, with nulls in the columns that have been appended, as a block has in any that it lacks. */
    DenseRows widened(BlockColumns wider, Spares ofWider) {
        DenseRows heir = new DenseRows(wider, slide, ofWider, seal());
        heir.cover(Long.SIZE * keyBits.length);
        heir.settle();
        return heir;
    }

    /** The same at every replica, and about the most that {@link #heapBytes} can be. */
    long chargedBytes() {
        int unsettled = size() - settledRows;
        long piles = unsettled == 0 ? 0 : (long) keyBits.length * Long.SIZE / StripeOrder.KEYS;
        return OBJECT_BYTES
                + HeapSize.of(keyBits)
                + settledBytes
                + (long) unsettled * DealtRows.bytesOfRow(layout, wide)
                + piles * DealtRows.bytesOfPile(layout, wide);
    }

    long heapBytes() {
        return OBJECT_BYTES + HeapSize.of(keyBits) + sealed.heapBytes() + dealt.heapBytes();
    }

    void write(ByteWriter out) {
        out.putBytes(seal().bytes()).putVarint(keyBits.length).putBoolean(wide);
        out.putVarint(settledRows).putVarint(settledBytes);
    }

    static DenseRows read(BlockColumns layout, long slide, Spares spares, ByteReader in) {
        Block block = new Block(layout, slide, in.getBytes(), spares.buffers());
        if (block.tileLimit() > Math.ceilDiv(HashKeyTable.MAX_IDS, Tiles.KEYS)) {
            throw new MalformedBytesException("an open slide has a tile past the last key id");
        }
        DenseRows rows = new DenseRows(layout, slide, spares, block);
        rows.cover(Long.SIZE * in.getCount(Marks.wordsOf(HashKeyTable.MAX_IDS)));
        rows.wide = in.getBoolean();
        rows.dealt = new DealtRows(layout, spares, rows.wide);
        rows.settledRows = in.getCount(rows.size());
        rows.settledBytes = in.getCount(Integer.MAX_VALUE);
        return rows;
    }
}
