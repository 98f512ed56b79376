package io.surety.storage.column;

import static io.surety.storage.column.PackedNumbers.LONG;

import io.surety.protocol.bytes.ByteWriter;
import java.util.Arrays;
import java.util.stream.Stream;

/** Writes a {@link RangedColumn}, a tile of rows at a time, and keeps its buffers for the next. */
public final class RangedColumnWriter {
    private static final int FEWEST_TO_DIVIDE = 256;
    private static final int ROWS_PER_RANGE = 128;

    /** What is made of it stays in the processor's first cache. */
    private static final int TILE_ROWS = 2048;

    /** Not a multiple of a large power of two, or every range's list would start in the same set of the cache. */
    private static final int LIST_STRIDE = TILE_ROWS + 32;

    private final long[] tile = new long[TILE_ROWS];
    private final int[] scratch = new int[TILE_ROWS];
    private final int[] rangeOfRow = new int[TILE_ROWS];
    private final char[] rowsByRange = new char[RangedColumn.MAX_RANGES * LIST_STRIDE];
    private final RangeWriter[] ranges =
            Stream.generate(RangeWriter::new).limit(RangedColumn.MAX_RANGES).toArray(RangeWriter[]::new);

    /**
     * Appends the column's description to one writer and its data to another.
     *
     * @param searched whether the column is worth dividing by value
     * @param seed any number that replicas agree on
     */
    public void write(long[] values, int size, boolean searched, long seed, ByteWriter directory, ByteWriter data) {
        long least = size == 0 ? 0 : values[0];
        long greatest = least;
        for (int row = 0; row < size; row++) {
            least = Math.min(least, values[row]);
            greatest = Math.max(greatest, values[row]);
        }
        directory.putSigned(least).putVarint(greatest - least);
        boolean divided = searched && size >= FEWEST_TO_DIVIDE && least < greatest;
        long[] sample = divided ? ValueSample.of(row -> values[row], size, seed) : new long[0];
        RangeBounds bounds =
                new RangeBounds(sample, least, greatest, Math.clamp(size / ROWS_PER_RANGE, 3, RangedColumn.MAX_RANGES));
        directory.putVarint(bounds.count());
        if (bounds.count() == 1) {
            PackedNumbers.append(values, size, PackedNumbers.widthOf(least, greatest), data);
            return;
        }
        for (int range = 0, sampled = 0; range < bounds.count(); range++) {
            int first = sampled;
            while (sampled < sample.length && sample[sampled] <= bounds.high(range)) {
                sampled++;
            }
            boolean dense = (sampled - first) * Byte.SIZE > sample.length;
            ranges[range].start(range == 0 ? least : bounds.high(range - 1) + 1, bounds.high(range), dense ? size : 0);
        }
        for (int from = 0; from < size; from += TILE_ROWS) {
            addTile(values, from, Math.min(TILE_ROWS, size - from), bounds);
        }
        for (int range = 0; range < bounds.count(); range++) {
            ranges[range].finish(directory, data);
        }
        directory.putBytes(
                PackedNumbers.of(sample, sample.length, least, greatest).bytes());
    }

    private void addTile(long[] values, int from, int rows, RangeBounds bounds) {
        System.arraycopy(values, from, tile, 0, rows);
        bounds.find(tile, rows, scratch, rangeOfRow);
        int[] ends = listByRange(rangeOfRow, rows, rowsByRange);
        for (int range = 0; range < bounds.count(); range++) {
            ranges[range].add(tile, from, rowsByRange, range * LIST_STRIDE, ends[range]);
        }
    }

    /** Returns where each range's list ends. */
    private static int[] listByRange(int[] rangeOfRow, int size, char[] lists) {
        int[] ends = new int[RangedColumn.MAX_RANGES];
        for (int range = 0; range < ends.length; range++) {
            ends[range] = range * LIST_STRIDE;
        }
        for (int row = 0; row < size; row++) {
            lists[ends[rangeOfRow[row] & (RangedColumn.MAX_RANGES - 1)]++] = (char) row;
        }
        return ends;
    }

    private static final class RangeWriter {
        private final ByteWriter rows = new ByteWriter();
        private final ByteWriter values = new ByteWriter();
        private long span;
        private int width;
        private boolean dense;
        private int count;
        private int lastRow;

        /** @param bitmapRows the column's rows if the range is to have a bitmap of them, or else 0 */
        void start(long low, long high, int bitmapRows) {
            span = high - low;
            width = PackedNumbers.widthOf(low, high);
            dense = bitmapRows > 0;
            count = 0;
            lastRow = -1;
            values.resize(0);
            rows.resize(0);
            int bitmapBytes = Math.ceilDiv(bitmapRows, Long.SIZE) * Long.BYTES;
            Arrays.fill(rows.reserve(bitmapBytes), 0, bitmapBytes, (byte) 0);
            rows.resize(bitmapBytes);
        }

        /** Takes the rows in list[from, to), which count from the tile's first. */
        void add(long[] tile, int firstRow, char[] list, int from, int to) {
            count += to - from;
            if (dense) {
                mark(firstRow, list, from, to);
            } else {
                addGaps(firstRow, list, from, to);
            }
            if (width > 0) {
                byte[] bytes = values.reserve((to - from) * width + PackedNumbers.PADDING);
                int step = width;
                int at = values.size();
                for (int i = from; i < to; i++, at += step) {
                    LONG.set(bytes, at, tile[list[i] & (TILE_ROWS - 1)]);
                }
                values.resize(at);
            }
        }

        private void mark(int firstRow, char[] list, int from, int to) {
            byte[] bitmap = rows.reserve(0);
            long bits = 0;
            int word = 0;
            for (int i = from; i < to; i++) {
                int row = list[i];
                bits = (bits & ~((word - (row >>> 6)) >> 31)) | 1L << row;
                word = row >>> 6;
                LONG.set(bitmap, firstRow / Byte.SIZE + word * Long.BYTES, bits);
            }
        }

        private void addGaps(int firstRow, char[] list, int from, int to) {
            byte[] bytes = rows.reserve(to - from + (firstRow + TILE_ROWS - lastRow) / StoredRange.LONGEST_GAP);
            int at = rows.size();
            int last = lastRow - firstRow;
            for (int i = from; i < to; i++) {
                int gap = list[i] - last;
                last = list[i];
                for (; gap > StoredRange.LONGEST_GAP; gap -= StoredRange.LONGEST_GAP) {
                    bytes[at++] = 0;
                }
                bytes[at++] = (byte) gap;
            }
            lastRow = firstRow + last;
            rows.resize(at);
        }

        void finish(ByteWriter directory, ByteWriter data) {
            directory.putVarint(span).putVarint(count).putBoolean(dense).putVarint(rows.size());
            data.putRaw(rows.reserve(0), 0, rows.size()).putRaw(values.reserve(0), 0, values.size());
        }
    }
}
