package io.surety.storage.block;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Marks;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.BitLoops;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over a block's tiles, which starts before the first. Tile n has the readings of the key ids from 1,024 n on, and
 * those with none are left out. Its rows are each key's first reading by id, and then the others by id and time.
 *
 * <p>Only what is asked for is decoded. Arrays hold until the cursor moves, may be longer than the tile, and must not be
 * changed.
 */
public final class Tiles {
    public static final int KEYS = 1 << BlockFormat.KEY_BITS;
    public static final int WORDS = KEYS / Long.SIZE;

    private static final int NONE = -1;
    private static final int[] PLACES =
            IntStream.range(0, KEYS + IntKernels.SPARE).toArray();

    /** A column that can be null follows the time, if the tile has it. So a cursor can read one that was appended after it was made. */
    private final BlockColumns layout;

    private final long slide;
    private final BlockFormat.Directory directory;
    private final int firstIndex;
    private final int endIndex;

    /** The block's, from an offset on. */
    private final byte[] bytes;

    private final int offset;
    private final TileColumn codec = new TileColumn();
    private final long[] present = new long[WORDS];
    private long[][] columns;

    /** For each column, whether its array is of this tile. */
    private boolean[] decoded;

    private boolean idsDecoded;

    private int[] keyIds = IntArrays.EMPTY_ARRAY;
    private int[] places = IntArrays.EMPTY_ARRAY;
    private long[] single = LongArrays.EMPTY_ARRAY;
    private final TileColumn.Spot spot = new TileColumn.Spot();
    private final NarrowColumn narrow = new NarrowColumn();
    private int narrowed = NONE;
    private boolean fits;
    private int index;
    private int firsts;
    private int size;
    private int extrasStart;
    private int columnsStart;

    Tiles(
            BlockColumns layout,
            long slide,
            BlockFormat.Directory directory,
            int firstIndex,
            int endIndex,
            byte[] bytes,
            int offset) {
        this.layout = layout.withoutNullables();
        this.slide = slide;
        this.directory = directory;
        this.firstIndex = firstIndex;
        this.endIndex = endIndex;
        this.bytes = bytes;
        this.offset = offset;
        columns = new long[this.layout.count()][];
        Arrays.fill(columns, LongArrays.EMPTY_ARRAY);
        decoded = new boolean[columns.length];
        index = firstIndex - 1;
    }

    /** Says whether there was another tile. */
    public boolean next() {
        return moveTo(index + 1);
    }

    /** Moves to the first tile with this number or a higher one, and says whether there is any. */
    public boolean seek(int number) {
        boolean there = index >= firstIndex && index < endIndex && number() == number;
        return there || moveTo(Math.max(firstIndex, directory.indexOf(number)));
    }

    /** Moves to the first tile of a stripe, and says whether it has any. */
    boolean seekIn(int stripe) {
        return seek(stripe * StripeOrder.TILES) && number() / StripeOrder.TILES == stripe;
    }

    boolean nextIn(int stripe) {
        return next() && number() / StripeOrder.TILES == stripe;
    }

    public int number() {
        return directory.numberAt(index);
    }

    public int size() {
        return size;
    }

    /** How many keys have a reading. */
    public int firsts() {
        return firsts;
    }

    /** A bit for each of them. */
    public long[] present() {
        return present;
    }

    /** Each row's id in the partition's {@link KeyTable}. */
    public int[] keyIds() {
        if (!idsDecoded) {
            keyIds = IntArrays.grow(keyIds, size + IntKernels.SPARE, 0);
            int firstId = number() * KEYS;
            var _ = IntKernels.best().compress(PLACES, KEYS, present, firstId, keyIds, 0);
            if (size > firsts) {
                System.arraycopy(placesAt(extrasStart, size - firsts, firstId), 0, keyIds, firsts, size - firsts);
            }
            idsDecoded = true;
        }
        return keyIds;
    }

    /** Each row's value in a column that is not a key, by its index in the schema. */
    public long[] values(int column) {
        int position = positionOf(column);
        if (position >= columns.length) {
            columns = Arrays.copyOf(columns, position + 1);
            Arrays.fill(columns, decoded.length, columns.length, LongArrays.EMPTY_ARRAY);
            decoded = Arrays.copyOf(decoded, columns.length);
        }
        return columnAt(position);
    }

    /** One of {@link #values}, which is quicker for a few rows than decoding them all. */
    public long value(int column, int row) {
        int position = positionOf(column);
        ByteReader in = readerAt(position);
        long value = has(position, in) ? valueIn(in, row) : 0;
        return column == layout.timeColumn() ? BlockColumns.startMs(slide) + value : value;
    }

    /** Visits the rows of a key whose id is in this tile's range, without decoding the others' ids. */
    public void forEachRowOf(int keyId, IntConsumer visitor) {
        int key = keyId % KEYS;
        if ((present[key / Long.SIZE] & 1L << key) == 0) {
            return;
        }
        visitor.accept(Marks.countBefore(present, key));
        int low = firsts;
        for (int high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            if (keyOfExtra(middle) < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (; low < size && keyOfExtra(low) == key; low++) {
            visitor.accept(low);
        }
    }

    private int keyOfExtra(int row) {
        return (int) BitLoops.packedAt(bytes, extrasStart, BlockFormat.KEY_BITS, row - firsts);
    }

    /** A column that is not a key, in a form that is far quicker to count and compare, or null if it has none. It holds one at a time. */
    public @Nullable NarrowColumn narrow(int column) {
        if (narrowed != column) {
            narrowed = NONE;
            fits = column != layout.timeColumn()
                    && column < layout.required()
                    && narrow.read(readerAt(layout.positionOf(column)), size);
            narrowed = column;
        }
        return fits ? narrow : null;
    }

    void copyTo(RowPlanes rows, BlockColumns known) {
        long[][] all = new long[known.count()][];
        for (int position = 0; position < known.stored().length; position++) {
            all[position] = values(known.stored()[position]);
        }
        all[known.timePosition()] = columnAt(layout.timePosition());
        rows.addAll(keyIds(), all, 0, size, BlockColumns.startMs(slide));
    }

    /** Says whether its numbers fit. It must have no extras. */
    boolean copyTo(KeyCells cells, BlockColumns known) {
        narrowed = NONE;
        for (int position = 0; position < known.count(); position++) {
            int own = positionOf(position == known.timePosition() ? known.timeColumn() : known.stored()[position]);
            ByteReader in = readerAt(own);
            if (!has(own, in)) {
                cells.clear(position, number());
            } else if (narrow.read(in, size)) {
                cells.put(position, this, narrow);
            } else {
                return false;
            }
        }
        return true;
    }

    void copyBytes(ByteWriter out) {
        int start = directory.startAt(index);
        out.putRaw(bytes, start - offset, directory.startAt(index + 1) - start);
    }

    /**
     * DUPLICATE or CONFLICT if one of these tiles holds the identity of a row, otherwise null. Moves the cursor. Resent rows may each
     * be in another tile, so it decodes single values.
     */
    @Nullable
    Verdict compare(BlockColumns known, int keyId, ReadingBatch batch, int row) {
        int first = seekFirstOf(keyId);
        if (first < 0) {
            return null;
        }
        int turns = turnsOf(known);
        single = LongArrays.grow(single, turns, 0);
        if (compareMoments(first, turns, batch, row) != 0 && !findExtra(keyId % KEYS, turns, batch, row)) {
            return null;
        }
        return compareValues(single, known, batch, row);
    }

    Verdict compareValues(long[] saved, BlockColumns known, ReadingBatch batch, int row) {
        return known.compareValues(position -> saved[positionOf(known.stored()[position])], batch, row);
    }

    /** Moves to a key's tile, and gives the row of its first reading. Negative if it has none. */
    int seekFirstOf(int keyId) {
        int key = keyId % KEYS;
        return seek(keyId / KEYS) && number() == keyId / KEYS && (present[key / Long.SIZE] & 1L << key) != 0
                ? Marks.countBefore(present, key)
                : NONE;
    }

    /** The most columns that a tile has. */
    int turnsOf(BlockColumns known) {
        return layout.count() + known.nullables();
    }

    byte[] bytes() {
        return bytes;
    }

    /** Where the first tile with this number or a higher one would be in its {@link #bytes}. */
    int startOf(int number) {
        return directory.startAt(directory.indexOf(number)) - offset;
    }

    int columnsStart() {
        return columnsStart;
    }

    int end() {
        return directory.startAt(index + 1) - offset;
    }

    private boolean findExtra(int key, int turns, ReadingBatch batch, int row) {
        for (int low = firsts, high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            int byKey = keyOfExtra(middle) - key;
            int order = byKey != 0 ? byKey : compareMoments(middle, turns, batch, row);
            if (order == 0) {
                return true;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return false;
    }

    /** Leaves the saved row's first so many columns in {@link #single}. */
    private int compareMoments(int saved, int turns, ReadingBatch batch, int row) {
        ByteReader in = readerAt(0);
        for (int position = 0; position < turns; position++) {
            single[position] = has(position, in) ? valueIn(in, saved) : 0;
        }
        return compareMoments(single, batch, row);
    }

    private long valueIn(ByteReader column, int row) {
        TileColumn.locate(column, size, row, spot);
        return spot.read(bytes);
    }

    /** As a saved reading's time and sequence compare with a row's, given its columns in a tile's order. */
    int compareMoments(long[] saved, ReadingBatch batch, int row) {
        int byTime = Long.compare(saved[layout.timePosition()], layout.millisecondOf(batch, row));
        return byTime != 0 || !layout.sequenced()
                ? byTime
                : Long.compare(saved[layout.valueCount()], batch.sequenceOf(row));
    }

    private int positionOf(int column) {
        return column < layout.required() ? layout.positionOf(column) : layout.count() + column - layout.required();
    }

    private boolean moveTo(int target) {
        index = Math.min(target, endIndex);
        if (index == endIndex) {
            return false;
        }
        Arrays.fill(decoded, false);
        idsDecoded = false;
        narrowed = NONE;
        ByteReader in = new ByteReader(bytes);
        in.skip(directory.startAt(index) - offset);
        firsts = in.getCount(KEYS);
        int extras = in.getCount(in.remaining());
        size = firsts + extras;
        readPresent(in);
        extrasStart = in.skip(BitLoops.packedBytes(extras, BlockFormat.KEY_BITS));
        columnsStart = in.skip(0);
        return true;
    }

    private void readPresent(ByteReader in) {
        if (firsts <= BlockFormat.MOST_LISTED_FIRSTS) {
            Arrays.fill(present, 0);
            int[] listed = placesAt(in.skip(BitLoops.packedBytes(firsts, BlockFormat.KEY_BITS)), firsts, 0);
            for (int row = 0; row < firsts; row++) {
                present[listed[row] / Long.SIZE] |= 1L << listed[row];
            }
        } else {
            for (int word = 0; word < WORDS; word++) {
                present[word] = firsts == KEYS ? -1 : in.getLong();
            }
        }
    }

    private int[] placesAt(int at, int count, int plus) {
        places = IntArrays.grow(places, count + IntKernels.SPARE, 0);
        IntKernels.best().unpack(bytes, at, plus, BlockFormat.KEY_BITS, places, count);
        return places;
    }

    private long[] columnAt(int position) {
        if (!decoded[position]) {
            long[] values = arrayFor(position);
            ByteReader in = readerAt(position);
            if (has(position, in)) {
                codec.read(in, values, size);
            } else {
                Arrays.fill(values, 0, size, 0);
            }
            long startMs = BlockColumns.startMs(slide);
            for (int row = position == layout.timePosition() ? 0 : size; row < size; row++) {
                values[row] += startMs;
            }
            decoded[position] = true;
        }
        return columns[position];
    }

    private long[] arrayFor(int position) {
        columns[position] = LongArrays.grow(columns[position], size, 0);
        return columns[position];
    }

    /** Whether the tile has a column, given a reader at the end of those before it. */
    private boolean has(int position, ByteReader in) {
        return position < layout.count() || in.skip(0) < end();
    }

    private ByteReader readerAt(int position) {
        ByteReader in = new ByteReader(bytes);
        in.skip(columnsStart);
        for (int before = 0; before < position && has(before, in); before++) {
            codec.skip(in, size);
        }
        return in;
    }
}
