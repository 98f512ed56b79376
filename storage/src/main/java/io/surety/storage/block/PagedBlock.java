package io.surety.storage.block;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import java.util.function.IntToLongFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A run of pages in {@link BlockFormat}, decoded one column at a time. */
final class PagedBlock implements Block {
    /** Fits the processor's first cache. */
    private static final int PIECE_ROWS = 8 * BlockFormat.PAGE_ROWS;

    private final BlockColumns layout;
    private final long slide;
    private final byte[] bytes;
    private final BlockFormat.Directory directory;
    private final int size;
    private final long[] @Nullable [] columns;
    private @Nullable SpareIds spareIds;
    private int @Nullable [] keyIds;
    private long[] @Nullable [] firstColumnPages = {};

    PagedBlock(BlockColumns layout, long slide, byte[] bytes, BlockFormat.Directory directory, int size) {
        this.layout = layout;
        this.slide = slide;
        this.bytes = bytes;
        this.directory = directory;
        this.size = size;
        columns = new long[layout.stored().length + 1][];
    }

    static PagedBlock empty(BlockColumns layout, long slide) {
        return new PagedBlock(layout, slide, new byte[0], BlockFormat.Directory.EMPTY, 0);
    }

    byte[] bytes() {
        return bytes;
    }

    long heapBytes() {
        return HeapSize.of(bytes) + HeapSize.of(keyIds) + HeapSize.of(columns) + HeapSize.of(firstColumnPages);
    }

    /** Until {@link #leaveCache}, its key ids are decoded into a spare array. */
    void enterCache(SpareIds spares) {
        spareIds = spares;
    }

    void leaveCache() {
        if (spareIds != null && keyIds != null) {
            spareIds.give(keyIds);
        }
        spareIds = null;
        keyIds = null;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public int[] keyIds() {
        if (keyIds == null) {
            int[] ids = spareIds == null ? new int[size] : spareIds.take(size);
            long[] page = new long[Math.min(size, BlockFormat.PAGE_ROWS)];
            for (int from = 0; from < size; from += BlockFormat.PAGE_ROWS) {
                int rows = readChunk(from, 0, page, 0);
                for (int i = 0; i < rows; i++) {
                    ids[from + i] = (int) page[i];
                }
            }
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
        for (int from = 0; from < size; from += BlockFormat.PAGE_ROWS) {
            readChunk(from, 1 + position, values, from);
        }
        if (column == layout.timeColumn()) {
            long startMs = BlockColumns.startMs(slide);
            for (int row = 0; row < size; row++) {
                values[row] += startMs;
            }
        }
        columns[position] = values;
        return values;
    }

    @Override
    public void forEachPiece(int column, ObjIntConsumer<long[]> valuesAndCount) {
        int position = layout.positionOf(column);
        if (column == layout.timeColumn() || columns[position] != null) {
            Block.super.forEachPiece(column, valuesAndCount);
            return;
        }
        long[] piece = new long[Math.min(size, PIECE_ROWS)];
        for (int from = 0; from < size; from += PIECE_ROWS) {
            int rows = Math.min(PIECE_ROWS, size - from);
            for (int at = 0; at < rows; at += BlockFormat.PAGE_ROWS) {
                readChunk(from + at, 1 + position, piece, at);
            }
            valuesAndCount.accept(piece, rows);
        }
    }

    @Override
    public IntToLongFunction inOrder(int column) {
        long base = column == layout.timeColumn() ? BlockColumns.startMs(slide) : 0;
        int chunk = 1 + layout.positionOf(column);
        return new IntToLongFunction() {
            private final long[] values = new long[Math.min(size, BlockFormat.PAGE_ROWS)];
            private int page = -1;

            @Override
            public long applyAsLong(int row) {
                if (page != row / BlockFormat.PAGE_ROWS) {
                    page = row / BlockFormat.PAGE_ROWS;
                    readChunk(row, chunk, values, 0);
                }
                return base + values[row % BlockFormat.PAGE_ROWS];
            }
        };
    }

    @Override
    public IntToLongFunction byRow(int column) {
        if (layout.positionOf(column) > 0 || column == layout.timeColumn() || columns[0] != null) {
            return Block.super.byRow(column);
        }
        if (firstColumnPages.length == 0) {
            firstColumnPages = new long[directory.pages()][];
        }
        return this::firstColumnAt;
    }

    private long firstColumnAt(int row) {
        if (row % BlockFormat.PAGE_ROWS == 0) {
            return directory.bounds()[row / BlockFormat.PAGE_ROWS];
        }
        long[] page = firstColumnPages[row / BlockFormat.PAGE_ROWS];
        if (page == null) {
            page = new long[Math.min(size, BlockFormat.PAGE_ROWS)];
            readChunk(row, 1, page, 0);
            firstColumnPages[row / BlockFormat.PAGE_ROWS] = page;
        }
        return page[row % BlockFormat.PAGE_ROWS];
    }

    /** Decodes one chunk of the page that has a row into values[at...], and returns the page's number of rows. */
    int readChunk(int row, int chunk, long[] values, int at) {
        int page = row / BlockFormat.PAGE_ROWS;
        ByteReader in = new ByteReader(bytes);
        in.skip(directory.starts()[page]);
        skipChunks(in, chunk);
        int length = BlockFormat.readChunkLength(in);
        int rows = Math.min(BlockFormat.PAGE_ROWS, size - page * BlockFormat.PAGE_ROWS);
        PackedLongs.read(new ByteReader(bytes, in.skip(length), length), values, at, rows);
        return rows;
    }

    private static void skipChunks(ByteReader in, int count) {
        for (int chunk = 0; chunk < count; chunk++) {
            in.skip(BlockFormat.readChunkLength(in));
        }
    }
}
