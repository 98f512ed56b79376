package io.surety.storage.block;

import io.surety.kernels.Kernels;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The readings of an open slide that sit at their keys' ids, in {@link OpenTile}s. */
final class PlacedRows {
    private static final OpenTile[] NONE = {};

    private final BlockColumns layout;
    private @Nullable OpenTile[] byNumber = NONE;
    private int tiles;
    private int size;

    PlacedRows(BlockColumns layout) {
        this.layout = layout;
    }

    int size() {
        return size;
    }

    int tiles() {
        return tiles;
    }

    /** Every tile's number is below this. */
    int numberLimit() {
        return byNumber.length;
    }

    @Nullable
    OpenTile tile(int number) {
        return number < byNumber.length ? byNumber[number] : null;
    }

    OpenTile open(int number, Spares spares) {
        if (number >= byNumber.length) {
            byNumber = Arrays.copyOf(byNumber, number + number / 4 + 1);
        }
        OpenTile tile = spares.takeTile(layout);
        byNumber[number] = tile;
        tiles++;
        return tile;
    }

    /** Takes the places of up to 64 rows where those exist and are free, and returns a bit for each that got its own. */
    long claimAll(int[] keyIds, int from, int to) {
        long claimed = 0;
        for (int row = from; row < to; row++) {
            OpenTile tile = tile(keyIds[row] >>> BlockFormat.KEY_BITS);
            if (tile != null && tile.claim(keyIds[row] & (Tiles.KEYS - 1))) {
                claimed |= 1L << (row - from);
            }
        }
        return claimed;
    }

    /** Fills a place that has been taken. */
    void put(int keyId, long[][] columns, int row, long startMs) {
        for (int position = 0; position < columns.length; position++) {
            set(position, keyId, columns[position][row] - baseOf(position, startMs));
        }
        size++;
    }

    /** The same for the rows from one on that have a bit. */
    void putAll(int[] keyIds, long[][] columns, int from, long rows, long startMs) {
        for (int position = 0; position < columns.length; position++) {
            putColumn(position, keyIds, columns[position], from, rows, baseOf(position, startMs));
        }
        size += Long.bitCount(rows);
    }

    /** Rows with gaps between them are still mostly in one tile, so that of the middle row is written to directly. */
    private void putColumn(int position, int[] keyIds, long[] column, int from, long rows, long base) {
        int number = keyIds[from + (Long.SIZE - Long.numberOfLeadingZeros(rows)) / 2] >>> BlockFormat.KEY_BITS;
        OpenTile usual = tile(number);
        int[] narrow = usual == null ? IntArrays.EMPTY_ARRAY : usual.narrow(position);
        int firstId = number * Tiles.KEYS;
        long others = 0;
        for (long left = rows; left != 0; left &= left - 1) {
            int row = from + Long.numberOfTrailingZeros(left);
            int place = keyIds[row] - firstId;
            long value = column[row] - base;
            if (place >= 0 && place < narrow.length && value == (int) value) {
                narrow[place] = (int) value;
            } else {
                others |= Long.lowestOneBit(left);
            }
        }
        for (; others != 0; others &= others - 1) {
            int row = from + Long.numberOfTrailingZeros(others);
            set(position, keyIds[row], column[row] - base);
        }
    }

    private void set(int position, int keyId, long value) {
        Objects.requireNonNull(byNumber[keyId >>> BlockFormat.KEY_BITS]).set(position, keyId & (Tiles.KEYS - 1), value);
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
        for (int position = 0; position < layout.valueCount(); position++) {
            if (tile.get(position, place) != batch.longs(layout.stored()[position])[row]) {
                return Verdict.CONFLICT;
            }
        }
        return Verdict.DUPLICATE;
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

    void forEachTile(ObjIntConsumer<OpenTile> tileAndNumber) {
        for (int number = 0; number < byNumber.length; number++) {
            OpenTile tile = byNumber[number];
            if (tile != null) {
                tileAndNumber.accept(tile, number);
            }
        }
    }

    long heapBytes() {
        long bytes = (long) HeapSize.REFERENCE * byNumber.length;
        for (OpenTile tile : byNumber) {
            bytes += tile == null ? 0 : tile.heapBytes();
        }
        return bytes;
    }

    void write(ByteWriter out) {
        out.putVarint(tiles);
        TileColumn codec = new TileColumn();
        long[] values = new long[tiles == 0 ? 0 : Tiles.KEYS];
        forEachTile((tile, number) -> {
            codec.write(out.putVarint(number), tile.present, Tiles.WORDS);
            for (int position = 0; position < layout.count(); position++) {
                if (tile.isZero(position)) {
                    TileColumn.writeZeros(out);
                } else {
                    tile.copy(position, values);
                    codec.write(out, values, Kernels.best().compress(values, Tiles.KEYS, tile.present, values));
                }
            }
        });
    }

    static PlacedRows read(BlockColumns layout, ByteReader in, Spares spares) {
        int count = in.getCount(in.remaining());
        return count == 0 ? spares.nonePlaced : new PlacedRows(layout).readTiles(in, count, spares);
    }

    private PlacedRows readTiles(ByteReader in, int count, Spares spares) {
        TileColumn codec = new TileColumn();
        long[] values = new long[Tiles.KEYS];
        for (int left = count; left > 0; left--) {
            OpenTile tile = open(in.getCount(HashKeyTable.MAX_KEYS / Tiles.KEYS), spares);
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
