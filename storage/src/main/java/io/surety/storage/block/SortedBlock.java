package io.surety.storage.block;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A block of format version 1, which is sorted by its first stored column and no longer written. The directory has each
 * page's first value, the block's last value, and each page's length. A page has a chunk for key ids, one for each stored
 * column and one for milliseconds; a chunk is a two-byte length and {@link PackedLongs}.
 */
final class SortedBlock implements Block {
    private static final int PAGE_ROWS = 256;

    private final BlockColumns layout;
    private final long slide;
    private final byte[] bytes;
    private final int size;
    private final long[] bounds;
    private final int[] starts;
    private final long[] @Nullable [] columns;
    private int @Nullable [] keyIds;

    SortedBlock(BlockColumns layout, long slide, byte[] bytes, int size, ByteReader directory, int dataStart) {
        if (size > PackedLongs.mostValuesIn(bytes.length)) {
            throw new MalformedBytesException(size + " rows cannot fit in " + bytes.length + " bytes");
        }
        this.layout = layout;
        this.slide = slide;
        this.bytes = bytes;
        this.size = size;
        int pages = Math.ceilDiv(size, PAGE_ROWS);
        bounds = new long[pages + 1];
        long[] lengths = new long[pages];
        PackedLongs.read(directory, bounds, 0, pages + 1);
        PackedLongs.read(directory, lengths, 0, pages);
        starts = new int[pages + 1];
        starts[0] = dataStart;
        for (int page = 0; page < pages; page++) {
            starts[page + 1] = Math.toIntExact(starts[page] + lengths[page]);
        }
        columns = new long[layout.stored().length + 1][];
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public int[] keyIds() {
        if (keyIds == null) {
            keyIds = readKeyIds(0, starts.length - 1);
        }
        return keyIds;
    }

    @Override
    public long[] column(int column) {
        int position = layout.positionOf(column);
        long[] values = columns[position];
        if (values == null) {
            values = readChunks(1 + position, 0, starts.length - 1);
            for (int row = 0; column == layout.timeColumn() && row < size; row++) {
                values[row] += BlockColumns.startMs(slide);
            }
            columns[position] = values;
        }
        return values;
    }

    @Override
    public Block between(int column, long low, long high) {
        if (!isSortedBy(column)) {
            return Block.super.between(column, low, high);
        }
        int first = 0;
        while (first < starts.length - 1 && bounds[first + 1] < low) {
            first++;
        }
        int end = first;
        while (end < starts.length - 1 && bounds[end] <= high) {
            end++;
        }
        long[] values = readChunks(1, first, end);
        return ListedBlock.between(
                this, column, readKeyIds(first, end), values, first * PAGE_ROWS, values.length, low, high);
    }

    @Override
    public long[] sample(int column) {
        return isSortedBy(column) ? Arrays.copyOf(bounds, bounds.length - 1) : Block.super.sample(column);
    }

    @Override
    public long heapBytes() {
        return HeapSize.of(bytes) + HeapSize.of(keyIds) + HeapSize.of(columns);
    }

    private boolean isSortedBy(int column) {
        return layout.valueCount() > 0 && column == layout.stored()[0];
    }

    private int[] readKeyIds(int firstPage, int endPage) {
        long[] wide = readChunks(0, firstPage, endPage);
        int[] ids = new int[wide.length];
        Arrays.setAll(ids, row -> (int) wide[row]);
        return ids;
    }

    private long[] readChunks(int chunk, int firstPage, int endPage) {
        long[] values = new long[Math.max(0, Math.min(size, endPage * PAGE_ROWS) - firstPage * PAGE_ROWS)];
        for (int page = firstPage, at = 0; page < endPage; page++, at += PAGE_ROWS) {
            ByteReader in = new ByteReader(bytes);
            int length = starts[page];
            for (int passed = 0; passed <= chunk; passed++) {
                in.skip(length);
                length = in.getByte() | in.getByte() << Byte.SIZE;
            }
            PackedLongs.read(in, values, at, Math.min(PAGE_ROWS, values.length - at));
        }
        return values;
    }
}
