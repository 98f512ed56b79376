package io.surety.storage.block;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Kernels;
import io.surety.kernels.Marks;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The readings of an open slide that sit at their keys' ids, in {@link OpenTile}s. */
final class PlacedRows {
    private static final OpenTile[] NONE = {};

    /** A reference in an array that has room to grow. */
    private static final int SLOT_BYTES = HeapSize.REFERENCE * 3 / 2;

    private final BlockColumns layout;
    private final Spares spares;
    private final List<int[]> halves = new ArrayList<>();
    private @Nullable OpenTile[] byNumber = NONE;
    private int numberLimit;
    private int tiles;
    private int size;

    PlacedRows(BlockColumns layout, Spares spares) {
        this.layout = layout;
        this.spares = spares;
    }

    int size() {
        return size;
    }

    int tiles() {
        return tiles;
    }

    /** Every tile's number is below this. */
    int numberLimit() {
        return numberLimit;
    }

    @Nullable
    OpenTile tile(int number) {
        return number < byNumber.length ? byNumber[number] : null;
    }

    OpenTile open(int number) {
        if (number >= byNumber.length) {
            byNumber = Arrays.copyOf(byNumber, number + number / 4 + 1);
        }
        OpenTile tile = new OpenTile(layout.count(), this);
        numberLimit = Math.max(numberLimit, number + 1);
        byNumber[number] = tile;
        tiles++;
        return tile;
    }

    /** All zeros, for one of its tiles. */
    int[] newHalf() {
        halves.add(spares.takeHalf());
        return halves.getLast();
    }

    List<int[]> halves() {
        return halves;
    }

    /** Takes the places of rows for as long as those exist and are free, and returns the first row that got none. */
    int claimWhileFree(int[] keyIds, int from, int to) {
        @Nullable OpenTile[] all = byNumber;
        for (int row = from; row < to; row++) {
            int id = keyIds[row];
            OpenTile tile = id >>> BlockFormat.KEY_BITS < all.length ? all[id >>> BlockFormat.KEY_BITS] : null;
            if (tile == null || !tile.claim(id & (Tiles.KEYS - 1))) {
                return row;
            }
        }
        return to;
    }

    /** Fills the places that rows [from, to) have taken. */
    void put(int[] keyIds, long[][] columns, int from, int to, long startMs) {
        for (int position = 0; position < columns.length; position++) {
            putColumn(position, keyIds, columns[position], from, to, baseOf(position, startMs));
        }
        size += to - from;
    }

    /** The same for one row. */
    void put(OpenTile tile, int place, long[][] columns, int row, long startMs) {
        for (int position = 0; position < columns.length; position++) {
            tile.set(position, place, columns[position][row] - baseOf(position, startMs));
        }
        size++;
    }

    private void putColumn(int position, int[] keyIds, long[] column, int from, int to, long base) {
        int first = from;
        while (first < to && column[first] == base) {
            first++;
        }
        for (int row = putLows(position, keyIds, column, first, to, base);
                row < to;
                row = putLows(position, keyIds, column, row + 1, to, base)) {
            tileOf(keyIds[row]).set(position, keyIds[row] & (Tiles.KEYS - 1), column[row] - base);
        }
    }

    /** Returns the first row that needs more than a low half that exists. With no call in it, this loop is far quicker. */
    private int putLows(int position, int[] keyIds, long[] column, int from, int to, long base) {
        for (int row = from; row < to; row++) {
            if (!tileOf(keyIds[row]).setLow(position, keyIds[row] & (Tiles.KEYS - 1), column[row] - base)) {
                return row;
            }
        }
        return to;
    }

    private OpenTile tileOf(int keyId) {
        return Objects.requireNonNull(byNumber[keyId >>> BlockFormat.KEY_BITS]);
    }

    private long baseOf(int position, long startMs) {
        return position == layout.timePosition() ? startMs : 0;
    }

    /** Places all of the rows [from, to) or none, and says which. Their ids are consecutive, and within the tile. */
    boolean putRun(OpenTile tile, int firstId, long[][] columns, int from, int to, long startMs) {
        int place = firstId % Tiles.KEYS;
        if (!tile.claim(place, place + to - from)) {
            return false;
        }
        for (int position = 0; position < columns.length; position++) {
            tile.set(position, place, columns[position], from, to, baseOf(position, startMs));
        }
        size += to - from;
        return true;
    }

    @Nullable
    Verdict compare(int keyId, ReadingBatch batch, int row) {
        OpenTile tile = tile(keyId / Tiles.KEYS);
        int place = keyId % Tiles.KEYS;
        if (tile == null
                || !tile.has(place)
                || tile.get(layout.timePosition(), place) != layout.millisecondOf(batch, row)
                || (layout.sequenced() && tile.get(layout.valueCount(), place) != batch.sequenceOf(row))) {
            return null;
        }
        return layout.compareValues(position -> tile.get(position, place), batch, row);
    }

    /** Its readings, with nulls in the columns that have been appended. Nothing may use this one afterwards. */
    PlacedRows widened(BlockColumns wider, Spares ofWider) {
        PlacedRows heir = new PlacedRows(wider, ofWider);
        forEachTile((tile, number) -> heir.open(number).takeOver(tile, position -> layout.positionIn(wider, position)));
        heir.halves.addAll(halves);
        heir.size = size;
        return heir;
    }

    void markKeysIn(long[] bits) {
        forEachTile((tile, number) -> {
            for (int word = 0; word < Math.min(Tiles.WORDS, bits.length - number * Tiles.WORDS); word++) {
                bits[number * Tiles.WORDS + word] |= tile.present[word];
            }
        });
    }

    /** Into the first {@link #size} rows. */
    void copyTo(ListedRows rows) {
        int row = 0;
        for (int number = 0; number < byNumber.length; number++) {
            OpenTile tile = byNumber[number];
            for (int place = 0; tile != null && place < Tiles.KEYS; place++) {
                if (tile.has(place)) {
                    for (int position = 0; position < layout.timePosition(); position++) {
                        rows.columns()[position][row] = tile.get(position, place);
                    }
                    rows.stamps()[row++] =
                            ListedRows.stampOf(number * Tiles.KEYS + place, tile.get(layout.timePosition(), place));
                }
            }
        }
    }

    private void forEachTile(ObjIntConsumer<OpenTile> tileAndNumber) {
        for (int number = 0; number < byNumber.length; number++) {
            OpenTile tile = byNumber[number];
            if (tile != null) {
                tileAndNumber.accept(tile, number);
            }
        }
    }

    /** The same for the same readings, however they came here. */
    long heapBytes() {
        return bytesOf(layout, numberLimit, tiles, halves.size());
    }

    /** The most that one reading adds to {@link #heapBytes}, apart from the table of tiles. */
    static long mostBytesOfTile(BlockColumns layout) {
        return bytesOf(layout, 0, 1, 2 * layout.count());
    }

    private static long bytesOf(BlockColumns layout, long numbers, int tiles, int halves) {
        return SLOT_BYTES * numbers
                + tiles * OpenTile.bareBytes(layout.count())
                + halves * (SLOT_BYTES + OpenTile.HALF_BYTES);
    }

    void write(ByteWriter out) {
        out.putVarint(tiles);
        TileColumn codec = new TileColumn();
        long[] values = new long[tiles == 0 ? 0 : Tiles.KEYS];
        int[] ints = new int[tiles == 0 ? 0 : Tiles.KEYS + IntKernels.SPARE];
        forEachTile((tile, number) -> {
            codec.write(out.putVarint(number), tile.present, Tiles.WORDS);
            for (int position = 0; position < layout.count(); position++) {
                if (tile.isZero(position)) {
                    TileColumn.writeZeros(out);
                } else if (tile.copyPresent(position, ints)) {
                    codec.write(out, ints, Marks.count(tile.present, Tiles.WORDS));
                } else {
                    tile.copy(position, values);
                    codec.write(out, values, Kernels.best().compress(values, Tiles.KEYS, tile.present, values));
                }
            }
        });
    }

    static PlacedRows read(BlockColumns layout, ByteReader in, Spares spares) {
        int count = in.getCount(in.remaining());
        return count == 0 ? spares.nonePlaced : new PlacedRows(layout, spares).readTiles(in, count);
    }

    private PlacedRows readTiles(ByteReader in, int count) {
        TileColumn codec = new TileColumn();
        long[] values = new long[Tiles.KEYS];
        for (int left = count; left > 0; left--) {
            OpenTile tile = open(in.getCount(HashKeyTable.MAX_IDS / Tiles.KEYS));
            codec.read(in, tile.present, Tiles.WORDS);
            int[] places = BitSet.valueOf(tile.present).stream().toArray();
            for (int position = 0; position < layout.count(); position++) {
                codec.read(in, values, places.length);
                for (int row = 0; row < places.length; row++) {
                    tile.set(position, places[row], values[row]);
                }
            }
            size += places.length;
        }
        return this;
    }
}
