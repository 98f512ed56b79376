package io.surety.storage.block;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The readings of an open slide that sit at their keys' ids, as partition formats 6 and 7 had them. It is only for their snapshots,
 * and for replaying their logs: the heap that they charged decided which rows were refused, and what was spilled.
 */
final class OldTiles {
    /** A slide may have a tile for so many loose readings. */
    private static final int ROWS_A_TILE = 384;

    private static final OldTile[] NONE = {};

    /** A reference in an array that has room to grow. */
    private static final int SLOT_BYTES = HeapSize.REFERENCE * 3 / 2;

    private final BlockColumns layout;
    private @Nullable OldTile[] byNumber = NONE;
    private int numberLimit;
    private int tiles;
    private int halves;
    private int size;

    OldTiles(BlockColumns layout) {
        this.layout = layout;
    }

    int size() {
        return size;
    }

    private @Nullable OldTile tile(int number) {
        return number < byNumber.length ? byNumber[number] : null;
    }

    private OldTile open(int number) {
        if (number >= byNumber.length) {
            byNumber = Arrays.copyOf(byNumber, number + number / 4 + 1);
        }
        OldTile tile = new OldTile(layout.count(), this);
        numberLimit = Math.max(numberLimit, number + 1);
        byNumber[number] = tile;
        tiles++;
        return tile;
    }

    /** All zeros, for one of its tiles. */
    int[] newHalf() {
        halves++;
        return new int[Tiles.KEYS];
    }

    /** Places a row unless its key's place is taken, or has no tile and so many rows do not pay for one. Says whether it has. */
    boolean place(int keyId, long[][] columns, int row, long startMs, int payingRows) {
        int number = keyId >>> BlockFormat.KEY_BITS;
        OldTile tile = tile(number);
        if (tile == null && payingRows >= (tiles + 1) * ROWS_A_TILE + number) {
            tile = open(number);
        }
        if (tile == null || !tile.claim(keyId % Tiles.KEYS)) {
            return false;
        }
        for (int position = 0; position < columns.length; position++) {
            long base = position == layout.timePosition() ? startMs : 0;
            tile.set(position, keyId % Tiles.KEYS, columns[position][row] - base);
        }
        size++;
        return true;
    }

    @Nullable
    Verdict compare(int keyId, ReadingBatch batch, int row) {
        OldTile tile = tile(keyId / Tiles.KEYS);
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
    OldTiles widened(BlockColumns wider) {
        OldTiles heir = new OldTiles(wider);
        forEachTile((tile, number) -> heir.open(number).takeOver(tile, position -> layout.positionIn(wider, position)));
        heir.halves = halves;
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
            OldTile tile = byNumber[number];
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

    private void forEachTile(ObjIntConsumer<OldTile> tileAndNumber) {
        for (int number = 0; number < byNumber.length; number++) {
            OldTile tile = byNumber[number];
            if (tile != null) {
                tileAndNumber.accept(tile, number);
            }
        }
    }

    /** The same for the same readings, however they came here. */
    long heapBytes() {
        return bytesOf(layout, numberLimit, tiles, halves);
    }

    /** The most that one reading adds to {@link #heapBytes}, apart from the table of tiles. */
    static long mostBytesOfTile(BlockColumns layout) {
        return bytesOf(layout, 0, 1, 2 * layout.count());
    }

    private static long bytesOf(BlockColumns layout, long numbers, int tiles, int halves) {
        return SLOT_BYTES * numbers
                + tiles * OldTile.bareBytes(layout.count())
                + halves * (SLOT_BYTES + OldTile.HALF_BYTES);
    }

    void write(ByteWriter out) {
        out.putVarint(tiles);
        TileColumn codec = new TileColumn();
        forEachTile((tile, number) -> {
            codec.write(out.putVarint(number), tile.present, Tiles.WORDS);
            int[] places = BitSet.valueOf(tile.present).stream().toArray();
            long[] values = new long[places.length];
            for (int position = 0; position < layout.count(); position++) {
                for (int row = 0; row < places.length; row++) {
                    values[row] = tile.get(position, places[row]);
                }
                codec.write(out, values, places.length);
            }
        });
    }

    /** Null if there are none. */
    static @Nullable OldTiles read(BlockColumns layout, ByteReader in) {
        int count = in.getCount(in.remaining());
        return count == 0 ? null : new OldTiles(layout).readTiles(in, count);
    }

    private OldTiles readTiles(ByteReader in, int count) {
        TileColumn codec = new TileColumn();
        long[] values = new long[Tiles.KEYS];
        for (int left = count; left > 0; left--) {
            OldTile tile = open(in.getCount(HashKeyTable.MAX_IDS / Tiles.KEYS));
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
