package io.surety.storage.block;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.PackedLongs;
import org.jspecify.annotations.Nullable;

/** A run of pages in {@link BlockFormat}, decoded one column at a time. */
final class PagedBlock implements Block {
    private final BlockColumns layout;
    private final long slide;
    private final byte[] bytes;
    private final int pagesStart;
    private final int size;
    private final long[] @Nullable [] columns;
    private int @Nullable [] keyIds;

    PagedBlock(BlockColumns layout, long slide, byte[] bytes, int pagesStart, int size) {
        this.layout = layout;
        this.slide = slide;
        this.bytes = bytes;
        this.pagesStart = pagesStart;
        this.size = size;
        columns = new long[layout.stored().length + 1][];
    }

    static PagedBlock empty(BlockColumns layout, long slide) {
        return new PagedBlock(layout, slide, new byte[0], 0, 0);
    }

    byte[] bytes() {
        return bytes;
    }

    void setDecoded(int[] keyIds, long @Nullable [] firstColumn) {
        this.keyIds = keyIds;
        columns[0] = firstColumn;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public int[] keyIds() {
        if (keyIds == null) {
            int[] ids = new int[size];
            long[] page = new long[Math.min(size, BlockFormat.PAGE_ROWS)];
            forEachChunk(0, (chunk, from, rows) -> {
                PackedLongs.read(chunk, page, 0, rows);
                for (int i = 0; i < rows; i++) {
                    ids[from + i] = (int) page[i];
                }
            });
            keyIds = ids;
        }
        return keyIds;
    }

    @Override
    public long[] column(int column) {
        int position = layout.positionOf(column);
        long[] decoded = columns[position];
        if (decoded != null) {
            return decoded;
        }
        long[] values = new long[size];
        forEachChunk(1 + position, (chunk, from, rows) -> PackedLongs.read(chunk, values, from, rows));
        if (column == layout.timeColumn()) {
            long startMs = BlockColumns.startMs(slide);
            for (int row = 0; row < size; row++) {
                values[row] += startMs;
            }
        }
        columns[position] = values;
        return values;
    }

    private interface ChunkReader {
        void read(ByteReader chunk, int from, int rows);
    }

    /** Visits the same chunk of every page. */
    private void forEachChunk(int wanted, ChunkReader reader) {
        ByteReader in = new ByteReader(bytes, pagesStart, bytes.length - pagesStart);
        for (int from = 0; from < size; from += BlockFormat.PAGE_ROWS) {
            for (int chunk = 0; chunk <= columns.length; chunk++) {
                int length = BlockFormat.readChunkLength(in);
                int start = in.skip(length);
                if (chunk == wanted) {
                    reader.read(
                            new ByteReader(bytes, start, length), from, Math.min(BlockFormat.PAGE_ROWS, size - from));
                }
            }
        }
    }
}
