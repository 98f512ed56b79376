package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.PackedLongs;

/**
 * Reads blocks of format 1, which were sorted by value: a version, the row count, a directory and pages. A page has chunks
 * of key ids, of each stored column and of milliseconds, and a chunk is a two-byte length and {@link PackedLongs}.
 */
final class SortedBlocks {
    private static final int VERSION = 1;
    private static final int PAGE_ROWS = 256;

    private SortedBlocks() {}

    static boolean isOne(byte[] head) {
        return head.length > 0 && head[0] == VERSION;
    }

    static int rowsIn(byte[] head) {
        return new ByteReader(head, 1, head.length - 1).getCount(Integer.MAX_VALUE);
    }

    /** The same readings in {@link BlockFormat}. */
    static byte[] convert(BlockColumns layout, byte[] bytes, Buffers buffers) {
        ByteReader in = new ByteReader(bytes, 1, bytes.length - 1);
        int size = PackedLongs.readCount(in);
        in.skip(in.getCount(in.remaining()));
        ListedRows rows = ListedRows.ofSize(layout, size);
        long[] ids = new long[PAGE_ROWS];
        long[] milliseconds = new long[PAGE_ROWS];
        for (int from = 0; from < size; from += PAGE_ROWS) {
            int count = Math.min(PAGE_ROWS, size - from);
            readChunk(in, ids, 0, count);
            for (long[] column : rows.columns()) {
                readChunk(in, column, from, count);
            }
            readChunk(in, milliseconds, 0, count);
            for (int i = 0; i < count; i++) {
                rows.stamps()[from + i] = ListedRows.stampOf((int) ids[i], milliseconds[i]);
            }
        }
        return Sealer.seal(layout, rows, buffers);
    }

    private static void readChunk(ByteReader in, long[] into, int at, int count) {
        in.skip(Short.BYTES);
        PackedLongs.read(in, into, at, count);
    }
}
