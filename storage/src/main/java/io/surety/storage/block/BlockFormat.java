package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.column.PackedNumbers;
import io.surety.storage.column.Parts;
import io.surety.storage.column.RangedColumn;
import io.surety.storage.column.RangedColumnWriter;

/**
 * A block's bytes: a version, the row count, a directory with its length, and the data. The data is the {@link RowKeys},
 * then a {@link RangedColumn} for each stored column and one for milliseconds. The directory has the keys' length and the
 * columns' descriptions. Equal rows give equal bytes.
 */
final class BlockFormat {
    private static final int SORTED_VERSION = 1;
    private static final int VERSION = 2;
    private static final int MAX_HEAD_BYTES = 11;

    /** A loop's. */
    private record Writers(RangedColumnWriter columns, ByteWriter data) {}

    private BlockFormat() {}

    static byte[] encode(BlockColumns layout, long slide, SlideRows rows, Buffers buffers) {
        Writers writers = buffers.of(Writers.class, () -> new Writers(new RangedColumnWriter(), new ByteWriter()));
        ByteWriter data = writers.data;
        data.resize(0);
        RowKeys.write(rows, data);
        ByteWriter directory = new ByteWriter().putVarint(data.size());
        for (int position = 0; position < layout.stored().length; position++) {
            boolean searched = position < layout.valueCount();
            writers.columns.write(rows.columns()[position], rows.size(), searched, slide, directory, data);
        }
        // No values describe a column of zeros of any length.
        long[] milliseconds = rows.milliseconds() == null ? new long[0] : rows.milliseconds();
        writers.columns.write(milliseconds, Math.min(rows.size(), milliseconds.length), false, slide, directory, data);
        byte[] head = new ByteWriter()
                .putByte(VERSION)
                .putVarint(rows.size())
                .putBytes(directory.toBytes())
                .toBytes();
        byte[] bytes = new byte[Math.addExact(head.length + PackedNumbers.PADDING, data.size())];
        System.arraycopy(head, 0, bytes, 0, head.length);
        System.arraycopy(data.reserve(0), 0, bytes, head.length, data.size());
        return bytes;
    }

    static Block decode(BlockColumns layout, long slide, byte[] bytes) {
        return decode(layout, slide, Parts.of(bytes));
    }

    static Block decode(BlockColumns layout, long slide, Parts parts) {
        ByteReader head = parts.from(0, MAX_HEAD_BYTES);
        int start = head.skip(0);
        int version = head.getByte();
        int size = head.getCount(Integer.MAX_VALUE);
        int directoryBytes = head.getCount(Integer.MAX_VALUE - MAX_HEAD_BYTES);
        int directoryStart = head.skip(0) - start;
        int dataStart = directoryStart + directoryBytes;
        ByteReader directory = parts.from(directoryStart, directoryBytes);
        return switch (version) {
            case VERSION -> new DenseBlock(layout, slide, parts, size, directory, dataStart);
            case SORTED_VERSION ->
                new SortedBlock(layout, slide, parts.from(0, Integer.MAX_VALUE).array(), size, directory, dataStart);
            default -> throw new MalformedBytesException("a block has the unknown format version " + version);
        };
    }

    static Block empty(BlockColumns layout, long slide, Buffers buffers) {
        SlideRows none = new SlideRows(0, new long[0], new int[0], new long[layout.stored().length][0], null);
        return decode(layout, slide, encode(layout, slide, none, buffers));
    }
}
