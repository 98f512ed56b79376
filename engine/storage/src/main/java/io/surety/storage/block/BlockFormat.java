package io.surety.storage.block;

import io.surety.protocol.bytes.BitLoops;
import io.surety.protocol.bytes.BitPacking;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.SlideLog;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * A block's bytes, which depend on its set of readings alone.
 *
 * <pre>
 * block = version, rows, number of tiles, each tile's number and end, tiles
 * tile  = firsts, extras, the firsts' keys, the extras' keys, each required column, milliseconds, the others</pre>
 *
 * A key's earliest reading is its first, and the others are extras. Rows are the firsts by key, and then the extras by key,
 * time and sequence. Keys are listed in ten bits each, but many firsts' are a bitmap, and a full tile's are left out. The
 * columns are in {@link TileColumn}'s format. A tile ends with the last in which it has a value.
 */
final class BlockFormat {
    static final int KEY_BITS = 10;
    static final int MOST_LISTED_FIRSTS = Tiles.KEYS / KEY_BITS;

    /** Covers the directory of about 700,000 keys. */
    static final int FIRST_READ_BYTES = SlideLog.CHUNK_BYTES;

    private static final int VERSION = 2;
    private static final int NUMBER_BITS = 16;
    private static final int ENTRY_BITS = NUMBER_BITS + Integer.SIZE;

    private BlockFormat() {}

    static long entryOf(int number, int end) {
        return (long) end << NUMBER_BITS | number;
    }

    static byte[] join(int rows, LongArrayList entries, ByteWriter tiles) {
        ByteWriter head = new ByteWriter().putByte(VERSION).putVarint(rows).putVarint(entries.size());
        BitPacking.pack(head, entries.elements(), 0, entries.size(), 0, ENTRY_BITS);
        return new ByteWriter(head.size() + tiles.size())
                .putRaw(head.reserve(0), 0, head.size())
                .putRaw(tiles.reserve(0), 0, tiles.size())
                .finish();
    }

    /** Finds tiles by their index among those of the block, given its bytes up to {@link #tilesStart}. */
    record Directory(byte[] head, int rows, int tiles, int entriesStart) {
        /** Needs only the first few bytes. */
        static Directory read(byte[] head) {
            ByteReader in = new ByteReader(head);
            int version = in.getByte();
            if (version != VERSION) {
                throw new MalformedBytesException("a block has format version " + version + ", not " + VERSION);
            }
            return new Directory(head, in.getCount(Integer.MAX_VALUE), in.getCount(1 << NUMBER_BITS), in.skip(0));
        }

        int tilesStart() {
            return entriesStart + BitLoops.packedBytes(tiles, ENTRY_BITS);
        }

        int numberAt(int index) {
            return (int) entryAt(index) & ((1 << NUMBER_BITS) - 1);
        }

        /** Past the last index, the block's length. */
        int startAt(int index) {
            return tilesStart() + (index == 0 ? 0 : (int) (entryAt(index - 1) >>> NUMBER_BITS));
        }

        /** Of the first tile with this number or a higher one. */
        int indexOf(int number) {
            // Most blocks lack few tiles, if any.
            int high = Math.clamp(number, 0, tiles);
            int low = high == 0 || numberAt(high - 1) < number ? high : 0;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (numberAt(middle) < number) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }

        private long entryAt(int index) {
            return BitLoops.packedAt(head, entriesStart, ENTRY_BITS, index);
        }
    }
}
